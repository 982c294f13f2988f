package nodelog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/testkit"
)

// keep saves one more commit, and trims the log past it.
func (r *rig) keep(kept []Logged) []Logged {
	slot := r.commit(1)
	kept = append(kept, Logged{Entry{held.Range, 1, patch.Delta{Cell: "c", From: r.commits - 1, To: r.commits}}, slot})
	r.check(r.Trim(r.Context(), Needed{From: r.commit(2), Commits: kept}))
	return kept
}

func (r *rig) tailObjects() int {
	return len(testkit.Must(r.store.List(r.Context(), tailsPrefix, "")))
}

func TestTrimmedCommitsComeBackFromTailObjects(t *testing.T) {
	withLog(t, func(r *rig) {
		var kept []Logged
		var want []uint64
		for range 3 * maxTails {
			kept = r.keep(kept)
			want = append(want, kept[len(kept)-1].To)
			if objects := r.tailObjects(); objects > maxTails {
				r.Fatalf("%d tail objects", objects)
			}
		}
		remains, _ := r.fence(Evidence{})
		r.expectTail(remains, 0, want...)
		r.expectTail(remains, kept[5].Slot, want[5:]...)
		if r.check(remains.Discard(r.Context(), r.store, nil)); r.tailObjects() > 0 {
			r.Error("a discarded log has tail objects")
		}
	})
}

func TestALostTailObjectIsDamageToTheLeasesThatCouldNeedIt(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"missing": func(r *rig) { r.check(r.store.Delete(r.Context(), []string{TailKey(self.Name, 0)})) },
		"another's bytes": func(r *rig) {
			other := testkit.Must(r.store.Get(r.Context(), TailKey(self.Name, 1)))
			testkit.Must(r.store.Bucket.Put(r.Context(), TailKey(self.Name, 0), other.Data, bucket.Condition{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLog(t, func(r *rig) {
				r.keep(r.keep(nil))
				later := r.commit(1)
				harm(r)
				remains, _ := r.fence(Evidence{})
				if _, err := remains.Tail(held); !errors.Is(err, record.ErrDamaged) {
					r.Errorf("got %v", err)
				}
				r.expectTail(remains, later, r.commits)
			})
		})
	}
}

func TestAChainHasWhatIsKeptAndLittleElse(t *testing.T) {
	data := bytes.Repeat([]byte{1}, 50_000)
	rapid.Check(t, func(t *rapid.T) {
		var c chain
		var kept, stored []Logged
		for slot := range uint64(rapid.IntRange(1, 100).Draw(t, "trims")) {
			kept = slices.DeleteFunc(kept, func(Logged) bool { return rapid.IntRange(0, 9).Draw(t, "packed") == 0 })
			if size := rapid.IntRange(0, len(data)).Draw(t, "size"); size > 0 {
				kept = append(kept, Logged{Entry{Delta: patch.Delta{Patch: patch.Patch{Extents: []patch.Extent{{Data: data[:size]}}}}}, slot})
			}
			next, added := c.extend(kept, slot, false)
			if next.From != c.From {
				stored = nil
			}
			c, stored = next, append(stored, added...)
			for _, k := range kept {
				if n := len(slices.DeleteFunc(slices.Clone(stored), func(s Logged) bool { return s.Slot != k.Slot })); n != 1 {
					t.Fatalf("slot %d is stored %d times", k.Slot, n)
				}
			}
			if sizeOf(stored) > 2*sizeOf(kept)+tailSlack || c.To-c.From > maxTails {
				t.Fatalf("%+v for %d bytes", c, sizeOf(kept))
			}
		}
	})
}
