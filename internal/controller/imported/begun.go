package imported

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

const (
	// commandKept is for how many seconds a cell keeps the key of a command that has overwritten it, also through a deletion.
	commandKept = 10 * 60
	// stampsLag is how many seconds a commit's stamp may be behind the leader's clock.
	stampsLag = 5
)

// Attempt is one command's offer of some files.
type Attempt struct {
	// Command is the key under which it sends them, or empty if that is not known.
	Command string `json:"command,omitempty"`
	// At is a Unix second by the cluster's clock. It is zero for another fleet's attempt, of which this one has no history.
	At int64 `json:"at,omitempty"`
}

// begun has files that an attempt may have sent, and that have no receipts.
type begun struct {
	Attempt
	Files list `json:"files"`
}

// Begin must succeed before the files are sent.
func (r Receipts) Begin(ctx context.Context, files Files, now Attempt) error {
	return r.edit(ctx, files, func(s shard, files list) shard { return s.beginning(files, now) })
}

// Refused notes that cells have refused the files of a command.
func (r Receipts) Refused(ctx context.Context, files Files, command string) error {
	return r.edit(ctx, files, func(s shard, files list) shard {
		return s.ending(files, func(a Attempt) bool { return a.Command == command })
	})
}

func (s shard) beginning(files list, now Attempt) shard {
	files = files.without(s.Receipts)
	for _, b := range s.Begun {
		if b.Command == now.Command && b.At <= now.At {
			files = files.without(b.Files)
		}
	}
	if len(files) > 0 {
		s.Begun = append(slices.Clip(s.Begun), begun{now, files})
	}
	return s
}

func (s shard) ending(files list, of func(Attempt) bool) shard {
	var rest []begun
	for _, b := range s.Begun {
		if of(b.Attempt) {
			b.Files = b.Files.without(files)
		}
		if len(b.Files) > 0 {
			rest = append(rest, b)
		}
	}
	s.Begun = rest
	return s
}

// doubted returns when each file was first begun. It leaves out a command's own recent attempts, whose repeats a cell refuses by itself.
func (s shard) doubted(now Attempt) map[receipt]int64 {
	since := map[receipt]int64{}
	for _, b := range s.Begun {
		if b.Command != "" && b.Command == now.Command && now.At-b.At < commandKept {
			continue
		}
		for file := range b.Files.set() {
			if first, seen := since[file]; !seen || b.At < first {
				since[file] = b.At
			}
		}
	}
	return since
}

// MayHaveForgotten reports whether a cell that does not have a file may have had it since an attempt's second. That takes an import, and
// then something that replaces the cell or takes it back. purged is from purge.Last, which must be read after the history.
func MayHaveForgotten(h cellops.History, purged, since int64) bool {
	from := since - stampsLag
	if since == 0 || h.Since.Unix() > from || purged >= from {
		return true
	}
	imported := slices.IndexFunc(h.Writers, func(w cellops.Writer) bool {
		return w.Last.Unix() >= from && w.Maker == cellops.ByOperator && w.Impact == cellops.Replaced && w.Bytes > 0
	})
	return imported >= 0 && slices.ContainsFunc(h.Writers[imported+1:], func(w cellops.Writer) bool {
		return w.Impact == cellops.Replaced || w.Maker == cellops.ByRestore
	})
}
