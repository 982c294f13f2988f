package guest

import (
	"bufio"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/launch"
)

// nobody stands for an event's number where a guest's thread is free.
const nobody = 0

const (
	// lastEvent retires a guest long before its events' numbers run out.
	lastEvent = 1 << 30
	// A frame of up to smallFrame fits in a pipe at once.
	smallFrame = 16 << 10
)

// guest is one process.
type guest struct {
	runtime *Runtime
	lane    *lane
	process launch.Guest
	// calls belongs to the goroutine that is in read.
	calls  *bufio.Reader
	output *output
	tunnel *tunnel

	// Runtime.mu guards the rest.

	// ready says that the app has loaded. A retired guest gets no new events, and is ended once it has none.
	ready, retired, ended bool
	takesShutdown         bool
	events                map[uint32]*event
	// sent is the number of the last event, and yielded that of the last that has let go of the thread.
	sent, yielded uint32
	// entered is whose code has said that it has the thread.
	entered uint32
	// calling is the event whose call is being served.
	calling *event
	// residents counts the cells whose residence it is.
	residents int
	// lastMemo is the number of the last bag that the guest has been given to keep.
	lastMemo int64
	// recent has the last events, by their numbers, for code that outlives its event.
	recent [256]pastEvent

	// spell counts the times that the thread has come free, and watchedSpell is the one that held is about.
	spell, watchedSpell uint64
	// held and paused are as in sighting. threadCPU is the thread's at the last look.
	held, threadCPU time.Duration
	paused          bool
	shares          shares
	// spellSeen is the time of the first look at this spell. spellOver, if anything waits for that, is closed at its end.
	spellSeen time.Time
	spellOver chan struct{}
	// interrupted is when the guest was first told to stop some code, and heldAtInterrupt what held was at the first time in this spell.
	interrupted     time.Time
	heldAtInterrupt time.Duration
	// culprit is the event whose code had the thread then.
	culprit uint32
	// used is when the guest was last seen with work, and usedFor the last event by then.
	used    time.Time
	usedFor uint32

	meter   meter
	loading starvation
	// loadedBytes is the memory that the guest had once the app had loaded. grownBytes is what the guest has said it
	// cannot free, beyond what it had then.
	loadedBytes, grownBytes int64
}

// holder says whose code has the guest's thread.
func (g *guest) holder() uint32 {
	if g.entered == nobody && g.yielded != g.sent {
		return g.sent
	}
	return g.entered
}

// endSpell notes that the thread has come free, or is gone. It needs Runtime.mu.
func (g *guest) endSpell() {
	if g.spell++; g.spellOver != nil {
		close(g.spellOver)
		g.spellOver = nil
	}
}

// pastEvent is what is remembered of an event that has ended.
type pastEvent struct {
	id uint32
	app.Subject
	// brokenOff says that the node ended the event, and not its own code.
	brokenOff bool
}

func (g *guest) remember(e pastEvent) { g.recent[e.id%uint32(len(g.recent))] = e }

// recall knows nothing of an event that ended long ago.
func (g *guest) recall(id uint32) pastEvent {
	if e := g.events[id]; e != nil {
		return pastEvent{id: id, Subject: app.SubjectOf(e.host)}
	}
	if past := g.recent[id%uint32(len(g.recent))]; past.id == id {
		return past
	}
	return pastEvent{}
}

// place makes an event the guest's. The event's own goroutine then sends it.
func (g *guest) place(e *event) {
	g.sent++
	g.retired = g.retired || g.sent >= lastEvent
	e.guest, e.id, e.began = g, g.sent, time.Now()
	g.events[e.id] = e
	g.lane.reside(g, e)
	e.placed <- g
}

// send writes an event's frame. It does not wait for a guest that is stalled. If a write fails, the guest's reader learns why.
func (g *guest) send(frame []byte) {
	if len(frame) > smallFrame {
		g.post(frame)
		return
	}
	_, _ = g.process.Events.Write(frame)
}

// post is send in the background.
func (g *guest) post(frame []byte) {
	go func() { _, _ = g.process.Events.Write(frame) }()
}
