package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestARollbackTakesNoCellForwardWhoseHoldHasEnded(t *testing.T) {
	for name, frozen := range map[string]bool{"in a freeze": true, "in its catching up": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serveTeam(2, "")
				b.hold("acme", time.Hour)
				for release := 2; release <= 3; release++ {
					b.deploy(fmt.Sprint("good", release), fleet.Options{})
					b.awaitRelease(release)
				}
				// The freeze also keeps the catching up from following at once.
				b.update("notes", func(f fleet.Fleet) (_ fleet.Fleet, err error) {
					if !frozen {
						f, _ = f.Unhold("acme", b.present())
					}
					f.Freeze = &fleet.Freeze{Reason: "an incident"}
					if f, err = f.Unhold("acme", b.present()); err != nil {
						return f, err
					}
					return f.Rollback(0, b.wall())
				})
				rollback := b.record().Newest()
				b.leader().Kill()
				b.Run(20 * time.Second)
				b.awaitRelease(rollback.Number)
				b.expectOn(1, "c2", "c3")
				b.expectOn(rollback.Number, slices.Delete(cellNames(12), 2, 4)...)

				b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Unfrozen(), nil })
				b.awaitRelease(rollback.Number + 1)
				b.expectOn(rollback.Number+1, cellNames(12)...)
				if newest := b.record().Newest(); newest.Digest != "good2" || !newest.EndsHold {
					t.Errorf("the group has caught up with %+v", newest)
				}
				b.expectTidy(2)
			})
		})
	}
}
