package settle_test

import (
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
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
					Check(w.Backups.PutBack(t.Context(), cellops.Parcel{Cell: name, Bytes: int64(len(file))}, celldb.NewSpool(file), cellops.WriteTerms{Key: "key", Replace: true}))
				}
				w.ExpectLog(time.Second, "b", "a:1")
				w.PlanMail(BackTo(paid), cell).Run(want...)
				w.ExpectLog(Archived, "b", "a:1 a:2")
			})
		})
	}
}

// All that follows the letter's arrival happens in the second in which the backup begins.
func TestALetterIsMissingOnlyIfItsSenderWasDeletedBeforeItsCopy(t *testing.T) {
	for name, before := range map[string]bool{"before": true, "after": false} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				deleteAndReuse := func() {
					Check(w.Overwrite("a", io.NewSectionReader(nil, 0, 0), 0, overwrite.UnlessEmpty(true)))
					w.Expect(w.Mailing("a", "c new"), "200")
				}
				w.Expect(w.Mailing("b", "c first"), "200")
				then := Moment()
				w.Expect(w.Mailing("a", "b 1"), "200")
				w.ExpectLog(Archived, "b", "a:1")
				terms, want := cellops.WriteTerms{Key: "key", Replace: true, AsOf: Moment().At.Unix()}, ""
				var listed []string
				if before {
					deleteAndReuse()
					listed = []string{"missing a>b 1-1"}
				}
				backup := map[cellops.Parcel][]byte{}
				for _, cell := range []string{"a", "b"} {
					file := w.RawFile(cell)
					backup[cellops.Parcel{Cell: cell, Commit: w.Commits(cell), Bytes: int64(len(file))}] = file
				}
				if !before {
					deleteAndReuse()
					want = "a:1"
				}
				time.Sleep(Archived)
				for parcel, file := range backup {
					Check(w.Backups.PutBack(t.Context(), parcel, celldb.NewSpool(file), terms))
				}
				time.Sleep(2 * time.Second)
				w.PlanMail(BackTo(then), "b").Run(listed...)
				w.ExpectLog(Archived, "b", want)
			})
		})
	}
}
