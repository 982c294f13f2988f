package bulk_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

var all = cellops.Batch{Range: keyspace.Root}

// describe spells a page's counts, and then each cell's rows or failure.
func describe(page cellops.Page) string {
	var cells []string
	for _, cell := range page.Cells {
		text := cell.Cell + ":" + cell.Failure
		if len(cell.Rows) > 0 {
			Check(cell.Rows.Each(len(cell.Columns), func(row []any) error { text += fmt.Sprint(row); return nil }))
		}
		cells = append(cells, text)
	}
	slices.Sort(cells)
	return strings.TrimSpace(fmt.Sprintf("%d+%d %s", page.Done, page.Had, strings.Join(cells, " ")))
}

func expectPage(t *testing.T, page cellops.Page, want string) {
	t.Helper()
	start, cut := strings.CutSuffix(want, "…")
	if got := describe(page); got != want && (!cut || !strings.HasPrefix(got, start)) {
		t.Errorf("got %.300q, want %q", got, want)
	}
}

func query(w *World, sql string) cellops.Page {
	return Must(w.Bulk.Query(w.T.Context(), cellops.BatchQuery{Batch: all, SQL: sql}))
}

func TestAQuerySeesIdleCellsAsTheAppWouldAndChangesNone(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("idle", "/"), "200 n=1.")
		w.Expect(w.Request("used", "/"), "200 n=1.")
		w.MigrateTo(`UPDATE counter SET n = 10 * n`)
		w.Expect(w.Request("used", "/"), "200 n=11.")
		expectPage(t, query(w, `SELECT n FROM counter`), "2+0 idle:[10] used:[11]")
		stored := cellops.BatchQuery{Batch: all, SQL: `SELECT n FROM counter`, AsStored: true}
		expectPage(t, Must(w.Bulk.Query(t.Context(), stored)), "2+0 idle:[1] used:[11]")
		stored.Prefix = "u"
		expectPage(t, Must(w.Bulk.Query(t.Context(), stored)), "1+0 used:[11]")
	})
}

func TestAQueryOfThePastHasTheCellsThatExistedThen(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		for _, cell := range []string{"changed", "deleted", "same"} {
			w.Expect(w.Request(cell, "/"), "200 n=1.")
		}
		then := cellops.BatchQuery{Batch: all, SQL: `SELECT n FROM counter`, At: Moment().At}
		w.Expect(w.Request("changed", "/"), "200 n=2.")
		w.Expect(w.Request("new", "/"), "200 n=1.")
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "deleted", Key: "k"}))
		for range 2 { // At first the deleted cell has a remnant.
			expectPage(t, Must(w.Bulk.Query(t.Context(), then)), "3+0 changed:[1] deleted:[1] same:[1]")
			expectPage(t, query(w, then.SQL), "3+0 changed:[2] new:[1] same:[1]")
			time.Sleep(Forgotten)
		}
	})
}

func TestAQueryNamesTheCellsThatCannotAnswerIt(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(w.Request("b", "/"), "200 n=1.")
		w.Expect(w.Request("b", "/"), "200 n=2.")
		expectPage(t, query(w, `SELECT 1 UNION ALL SELECT json(iif(n = 2, '{', '1')) FROM counter`), "1+0 a:[1][1] b:sqlite3: SQL logic error: malformed JSON")
		expectPage(t, query(w, `SELECT zeroblob(1 << 20) FROM counter, generate_series(1, 17) WHERE n = 2`), "1+0 b:its rows are over 16 MiB…")
		if page := query(w, `SELECT zeroblob(1 << 20)`); page.Done != 1 || page.Next != "a" {
			t.Errorf("a full page has %d cells, and ends at %q", page.Done, page.Next)
		}
		for sql, want := range map[string]string{`DELETE FROM counter`: "must not write", `SELEKT 1`: "syntax", `SELECT 1; SELECT 2`: "one statement", ``: "one statement"} {
			_, err := w.Bulk.Weigh(t.Context(), cellops.Weighing{BatchQuery: cellops.BatchQuery{Batch: all, SQL: sql}})
			ExpectRefusal(t, err, http.StatusBadRequest, want)
		}
		lacks := func(sql string, asStored bool) string {
			return Must(w.Bulk.Weigh(t.Context(), cellops.Weighing{BatchQuery: cellops.BatchQuery{Batch: all, SQL: sql, AsStored: asStored}})).Lacks
		}
		if got := lacks(`SELECT m FROM counter`, false); !strings.HasSuffix(got, "no such column: m") {
			t.Errorf("a mistyped query lacks %q", got)
		}
		if got := lacks(`SELECT n FROM counter`, false) + lacks(`SELECT n FROM counter`, true); got != "" {
			t.Errorf("a sound query lacks %q", got)
		}
	})
}

func letter(text string) cellops.Circular {
	sum := sha256.Sum256([]byte(text))
	return cellops.Circular{Batch: all, Payload: []byte(text), Mark: cellops.Mark(sum[:]), BytesPerSecond: 1 << 30}
}

func TestARepeatedLetterReachesOnlyTheCellsThatLackIt(t *testing.T) {
	var mended atomic.Bool
	app := Mailer(func(ctx context.Context, _ string) error {
		if From(ctx).Cell == "b" && !mended.Load() {
			return errors.New("not yet")
		}
		return nil
	})
	InWorld(t, app, func(t *testing.T, w *World) {
		w.ExpectLog(0, "a", "")
		w.ExpectLog(0, "b", "")
		before := Moment()
		expectPage(t, Must(w.Bulk.Mail(t.Context(), letter("hi"))), "1+0 b:not yet")
		w.Crash()
		time.Sleep(Forgotten)
		mended.Store(true)
		expectPage(t, Must(w.Bulk.Mail(t.Context(), letter("hi"))), "1+1")
		w.RestoreCell("a", before)
		w.Announce(cellops.Notice{Over: 100})
		expectPage(t, Must(w.Bulk.Mail(t.Context(), letter("hi"))), "1+1")
		expectPage(t, Must(w.Bulk.Mail(t.Context(), letter("ho"))), "2+0")
		w.ExpectLog(0, "a", ":hi :ho")
		w.ExpectLog(0, "b", ":hi :ho")

		w.Announce(cellops.Notice{HoldsAll: true})
		ExpectRefusal(t, Second(w.Bulk.Mail(t.Context(), letter("held"))), http.StatusServiceUnavailable, "holds")
	})
}

func TestNoLetterCountsBeforeItIsSaved(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		w.ExpectLog(0, "a", "")
		w.Store.Stalled.Store(true)
		defer w.Store.Stalled.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if page, err := w.Bulk.Mail(ctx, letter("hi")); err == nil {
			t.Errorf("got %s", describe(page))
		}
	})
}

func parcels(files map[string][]byte) io.Reader {
	var stream bytes.Buffer
	out := cellops.NewParcelWriter(&stream)
	for cell, file := range files {
		Check(out.Parcel(cellops.Parcel{Cell: cell, Print: sha256.Sum256(file), Bytes: int64(len(file))}))
		Check(out.Chunk(cellops.Chunk{Sum: sha256.Sum256(file), Packed: cellops.Pack(file)}))
	}
	Check(out.End())
	return &stream
}

func TestARepeatedImportKeepsWhatWasWrittenSince(t *testing.T) {
	// The process's encoder and decoder make their channels at first use, which must not be in a bubble of synctest.
	Must(cellops.Chunk{Sum: sha256.Sum256([]byte("x")), Packed: cellops.Pack([]byte("x"))}.Unpack())
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("taken", "/"), "200 n=1.")
		raw, spool := w.RawFile("taken"), celldb.NewSpool(nil)
		size := Must(w.Kernel.Pool.Export(t.Context(), io.NewSectionReader(bytes.NewReader(raw), 0, int64(len(raw))), spool))
		file := Must(io.ReadAll(io.NewSectionReader(spool, 0, size)))
		send := func(terms cellops.ImportTerms, files map[string][]byte) cellops.Page {
			return Must(w.Bulk.Import(t.Context(), terms, parcels(files)))
		}
		expectPage(t, send(cellops.ImportTerms{Key: "1"}, map[string][]byte{"a": file, "bad": []byte("text")}), "1+0 bad:not a SQLite database…")
		expectPage(t, send(cellops.ImportTerms{Key: "2"}, map[string][]byte{"taken": file}), "0+0 taken:the cell is not empty…")
		w.Expect(w.Request("a", "/"), "200 n=2.")
		time.Sleep(Forgotten)

		sum := sha256.Sum256(file)
		mark := cellops.Mark(sum[:])
		offer := cellops.Offer{Range: keyspace.Root, Files: map[string]cellops.Mark{"a": mark, "new": mark, "taken": mark}}
		expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), "0+1 new: taken:the cell is not empty…")
		offer.Replace = true
		expectPage(t, Must(w.Bulk.Offer(t.Context(), offer)), "0+1 new: taken:")
		send(cellops.ImportTerms{Key: "3", Replace: true}, map[string][]byte{"a": file})
		w.Expect(w.Request("a", "/read"), "200 n=2.")
	})
}

func TestAQueryOfColdCellsKeepsToItsBudget(t *testing.T) {
	const cells = 20
	th := NewTheatre(t, Notebook(nil), func(l *launch.Limits) { l.DiskBytes = 1 })
	th.Fill(cells)
	th.Pack()
	q := cellops.BatchQuery{Batch: all, SQL: `PRAGMA integrity_check`}
	Eventually(t, "the holder knows that its cells are cold", func() bool {
		weight := Must(th.Old.Bulk.Weigh(t.Context(), cellops.Weighing{BatchQuery: q}))
		q.ColdBytesPerSecond = weight.ColdBytes
		return weight.ColdBytes == weight.Bytes
	})
	began, read := time.Now(), 0
	for more := true; more; more = q.After != "" {
		page := Must(th.Old.Bulk.Query(t.Context(), q))
		read, q.After = read+page.Done, page.Next
	}
	if took := time.Since(began); read != cells || took < time.Second/2 {
		t.Errorf("%d cells, whose bytes are a second's budget, were read in %v", read, took)
	}
}

func TestAQueryCountsAMovingCellInOneFleetOnly(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(), Name: "west", Cell: "a"}
		w.Expect(w.Request("a", "/"), "200 n=1.")
		counted := map[string][2]int{}
		east.Around = func(name string, call func(context.Context) error) error {
			counted[name] = [2]int{query(w, `SELECT 1`).Done, query(west.World, `SELECT 1`).Done}
			return call(t.Context())
		}
		if Check(east.MoveTo(west).Run(t.Context())); counted["leave"] != [2]int{1, 0} || counted["clear"] != [2]int{0, 1} {
			t.Errorf("before each call, the fleets count %v", counted)
		}
	})
}
