package owner

// rangeState is how far a holding has come in its life. A holding begins as serving or as inheriting.
//
//	inheriting ──► serving ──► handingOver
//	    │             └──────► divided
//	    └──► discarded
//
// The last three are closed. Whether its indexes have been read, and what its [stock] has on the disk, does not depend on the state.
type rangeState uint8

const (
	// serving is a range whose lease names this node, itself or through wills.
	serving rangeState = iota
	// inheriting is a range that a mark gives to this node, while its lease still names the giver. It is served once the mark is saved,
	// but keeps its turn, so it is not packed, split or handed on.
	inheriting
	// handingOver is a range whose mark, or whose swap to no holder, is on its way or has been saved.
	handingOver
	// divided is a range whose halves have its cells.
	divided
	// discarded is a range that was expected, and was never served.
	discarded
)

// closed reports whether no transaction may pass its commit point any more. That is the handoff's fence. The caller has mu.
func (h *holding) closed() bool { return h.state >= handingOver }

// become moves the holding to its next state, unless it is closed, which is never undone. The caller has mu.
func (h *holding) become(next rangeState) {
	if !h.closed() {
		h.state = next
	}
}
