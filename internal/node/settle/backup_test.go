package settle_test

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestARestoreGoesBackOverThatOfABackupAsOverAnother(t *testing.T) {
	for cell, want := range map[string][]string{"a": nil, "b": {"extra a>b 2-2"}} {
		t.Run(cell, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				w.Expect(w.Mailing("a", "b 1"), "200")
				w.ExpectLog(Archived, "b", "a:1")
				backup := map[string][]byte{"a": w.RawFile("a"), "b": w.RawFile("b")}
				w.Expect(w.Mailing("a", "b 2"), "200")
				w.ExpectLog(Archived, "b", "a:1 a:2")
				paid := Moment()
				for name, file := range backup {
					Check(w.Backups.PutBack(t.Context(), name, celldb.NewSpool(file), int64(len(file)), cellops.WriteTerms{Key: "key", Replace: true}))
				}
				w.ExpectLog(time.Second, "b", "a:1")
				w.PlanMail(BackTo(paid), cell).Run(want...)
				w.ExpectLog(Archived, "b", "a:1 a:2")
			})
		})
	}
}
