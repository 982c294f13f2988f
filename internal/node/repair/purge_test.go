package repair_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/pack"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit/markers"
)

// corruptCell changes each block that the newest pack has of a cell.
func corruptCell(w *World, cell string) func(string) {
	return func(key string) {
		packs := Must(lease.Read(w.T.Context(), w.FleetStore(), keyspace.Root)).Value.Packs
		p, data := packs[len(packs)-1], bytes.Clone(Must(w.Store.Get(w.T.Context(), key)).Data)
		entry, _ := Must(pack.DecodeIndex(p, data[p.Size-p.IndexSize:])).Find(cell)
		for _, b := range entry.Blocks {
			data[b.Offset]++
		}
		Must(w.Store.Put(w.T.Context(), key, data, bucket.Condition{}))
	}
}

func beginPurge(w *World, cell string) {
	Check(w.Purger.BeginPurge(w.T.Context(), purge.Intent{ID: purge.NewID(), Cell: cell}))
}

func finishPurges(w *World) {
	for time.Sleep(time.Second); w.PurgeRound(); {
		time.Sleep(time.Minute)
	}
}

// wantErased passes over the logs of nodes that are gone, which a controller deletes.
func wantErased(w *World, secret string) {
	w.T.Helper()
	if places := slices.DeleteFunc(w.Stored(secret)[secret], func(key string) bool { return strings.HasPrefix(key, "log/") }); len(places) > 0 {
		w.T.Errorf("the purged cell is still in %v", places)
	}
}

func TestAPurgeWhoseMarkIsLostStillErasesItsCell(t *testing.T) {
	harms := map[string]func(*World) func(string){"lost": lose, "corrupt": func(w *World) func(string) { return corruptCell(w, "purged") }}
	for name, harm := range harms {
		for _, earlier := range []string{"never purged", "purged before"} {
			t.Run(name+"/"+earlier, func(t *testing.T) {
				InWorld(t, Closable(), func(t *testing.T, w *World) {
					if earlier == "purged before" {
						beginPurge(w, "purged")
						finishPurges(w)
						time.Sleep(time.Minute)
					}
					secret := markers.New()
					w.Confide("purged", secret)
					time.Sleep(time.Second)
					began, backup := time.Now(), map[string][]byte{"purged": w.RawFile("purged")}
					restart(w, func(string) {})
					beginPurge(w, "purged")
					restart(w, harm(w))
					wantDamaged(w, "purged")
					if got := repair(w, began, backup); got != "[purged]" {
						t.Errorf("the repair says %s", got)
					}
					finishPurges(w)
					wantErased(w, secret)
				})
			})
		}
	}
}

func TestARepairKeepsALifeThatBeganAfterAnUnfinishedPurge(t *testing.T) {
	for _, stage := range []string{"marked", "erased"} {
		for _, how := range []string{"lost", "corrupt"} {
			t.Run(stage+"/"+how, func(t *testing.T) {
				InWorld(t, Closable(), func(t *testing.T, w *World) {
					secret := markers.New()
					w.Confide("a", secret)
					restart(w, func(string) {})
					beginPurge(w, "a")
					w.Expect(w.Script("a", `INSERT INTO t (v) VALUES ('newcomer')`), "200")
					if stage == "erased" {
						Must(w.Purger.ErasePurged(t.Context(), w.Intents()))
					}
					restart(w, func(string) {})
					w.Expect(w.Script("a", `INSERT INTO t (v) VALUES ('later')`), "200")
					restart(w, map[string]func(string){"lost": lose(w), "corrupt": corruptCell(w, "a")}[how])
					wantDamaged(w, "a")
					if got := repair(w, time.Time{}, nil); got != "[a:left]" {
						t.Errorf("the repair says %s", got)
					}
					finishPurges(w)
					wantErased(w, secret)
					w.Expect(w.Script("a", `SELECT v FROM t`), "200 newcomer.")
				})
			})
		}
	}
}

// The index says that the cell is deleted, though what it has left cannot be read.
func TestARepairBringsBackNoCellThatIsKnownToBeDeleted(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		time.Sleep(time.Second)
		began, backup := time.Now(), map[string][]byte{"a": w.RawFile("a")}
		restart(w, func(string) {})
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "a"}))
		restart(w, corruptCell(w, "a"))
		wantDamaged(w, "a")
		if got := repair(w, began, backup); got != "[a]" {
			t.Errorf("the repair says %s", got)
		}
		w.Expect(w.Request("a", "/"), "200 n=1.")
	})
}

func TestARepairKeepsALifeThatBeganOnceAPurgeHadErasedThePast(t *testing.T) {
	for _, purges := range []int{1, 2} {
		t.Run(fmt.Sprint(purges), func(t *testing.T) {
			InWorld(t, Closable(), func(t *testing.T, w *World) {
				w.Confide("a", markers.New())
				beginPurge(w, "a")
				if !Must(w.Purger.ErasePurged(t.Context(), w.Intents()))[0].Lingers {
					t.Fatal("the name does not linger, so the purge's time is noted")
				}
				if purges == 2 {
					beginPurge(w, "a")
				}
				w.Expect(w.Script("a", `INSERT INTO t (v) VALUES ('newcomer')`), "200")
				restart(w, func(string) {})
				w.Expect(w.Script("a", `INSERT INTO t (v) VALUES ('later')`), "200")
				restart(w, corruptCell(w, "a"))
				wantDamaged(w, "a")
				if got := repair(w, time.Time{}, nil); got != "[a:left]" {
					t.Errorf("the repair says %s", got)
				}
				finishPurges(w)
				w.Expect(w.Script("a", `SELECT v FROM t`), "200 newcomer.")
			})
		})
	}
}
