package outflow_test

import (
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestAGapStandsForEntriesThatWaitedInADamagedCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.run("a", "emit taken")
		r.expect(time.Second, "a", "A1:taken")
		then := Moment()
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "INSERT INTO t VALUES (1)", "emit lost")
		r.Damage("a")
		r.RestoreCell("a", then)
		r.answer(0, "")
		r.expect(5*time.Minute, "a", "A1:taken B1:gap C1:restore")
	})
}
