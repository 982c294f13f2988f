package comparison_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
	"sluice.dev/sluice/internal/testkit/markers"
)

// storingIn returns a fleet's only node, whose samples go to a store.
func storingIn(t *testing.T, store bucket.Bucket, app App) *Theatre {
	th := StartTheatre(t, bucket.NewMemory(), app, keepingSamples)
	th.Old.Comparison.Store = record.Store{Bucket: store, Clock: clock.System()}
	return th
}

func newPlace() samples.Place {
	return samples.Place{Object: rand.Text(), Key: []byte(rand.Text() + rand.Text())[:samples.KeyBytes]}
}

// storeAll plays a leader that wants each offer, until it has so many samples.
func storeAll(th *Theatre, count int) (index []samples.Stored) {
	th.T.Helper()
	order, places := samples.Order{}, map[uint64]samples.Place{}
	Eventually(th.T, "the samples are stored", func() bool {
		offers := th.Old.Comparison.Offers(&order)
		order.Answers = map[uint64]samples.Place{}
		for _, o := range offers {
			if places[o.ID].Object == "" {
				places[o.ID] = newPlace()
			}
			if order.Answers[o.ID] = places[o.ID]; o.Object != "" {
				order.Answers[o.ID], index = samples.Place{}, append(index, samples.Stored{Place: places[o.ID], Description: o.Description})
			}
		}
		return len(index) >= count
	})
	th.Old.Comparison.Offers(&order)
	return index
}

// removing deletes the row that a request names, by a condition that may be wrong.
func removing(condition string) App {
	return App{Migrations: []string{`CREATE TABLE t (n)`}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		statement := `DELETE FROM t WHERE ` + condition
		if r.Method == http.MethodPost {
			statement = `INSERT INTO t VALUES (?), (2), (2)`
		}
		if Must(Must(sluice.Tx(r.Context()).Exec(statement, r.URL.RawQuery)).RowsAffected()) == 0 {
			w.WriteHeader(http.StatusNotFound)
		}
	})}
}

func TestAStoredSampleIsComparedByANodeThatNeverSawItsCell(t *testing.T) {
	t.Parallel()
	store, cell, row, sound := bucket.NewMemory(), markers.New(), markers.New(), removing(`n = ?`)
	first := storingIn(t, store, sound)
	first.Must(http.MethodPost, cell, "/?"+row, "")
	first.Must(http.MethodDelete, cell, "/?"+row, "")
	index := storeAll(first, 2)
	if found := Must(markers.InStore(t.Context(), store, "", cell, row)); len(found[cell])+len(found[row]) > 0 {
		t.Errorf("the store has them in the clear: %v", found)
	}
	deletion := index[slices.IndexFunc(index, func(s samples.Stored) bool { return s.Route == "DELETE /" })]
	unique := sound
	unique.Migrations = append(slices.Clip(sound.Migrations), `CREATE UNIQUE INDEX one ON t (n)`)
	for name, c := range map[string]struct {
		old, next App
		change    func(*samples.Stored)
		differs   bool
		// ran is what the report says of the sample, and gap why it was not compared.
		ran string
		gap compare.Skip
	}{
		"the same":                     {old: sound, next: sound, ran: "true"},
		"it deletes all":               {old: sound, next: removing(`? NOT NULL`), ran: "true", differs: true},
		"the old release refuses":      {old: removing(`? IS NULL`), next: removing(`? IS NULL`), ran: "false", gap: compare.Untested},
		"and that has been accepted":   {old: removing(`? IS NULL`), next: removing(`? IS NULL`), change: func(s *samples.Stored) { s.Excused = true }, ran: "true", gap: compare.OutOfDate},
		"a migration fails on its row": {old: sound, next: unique, ran: "false", gap: compare.Untested},
		"its object has gone":          {old: sound, next: sound, change: func(s *samples.Stored) { s.Object = "other" }, gap: compare.NoSample},
		"its key is another":           {old: sound, next: sound, change: func(s *samples.Stored) { s.Key = newPlace().Key }, gap: compare.CellUnread},
	} {
		t.Run(name, func(t *testing.T) {
			th := storingIn(t, store, c.old)
			order := lastMoments(th, c.old, c.next)
			if order.Stored = []samples.Stored{deletion}; c.change != nil {
				c.change(&order.Stored[0])
			}
			found, ran := await(th, order, ended), ""
			if counted, is := found.Stored[order.Stored[0].Object]; is {
				ran = fmt.Sprint(counted)
			}
			var gaps []compare.Gap
			if c.gap != "" {
				gaps = []compare.Gap{{Route: "DELETE /", Why: c.gap}}
			}
			if (spots(found) != nil) != c.differs || ran != c.ran || !slices.Equal(found.Findings.Gaps(), gaps) {
				t.Errorf("it has found %q, with the gaps %v, and says %q of the sample", spots(found), found.Findings.Gaps(), ran)
			}
			if offers := th.Old.Comparison.Offers(new(samples.Order)); c.differs != (len(offers) == 1 && offers[0].Differed && offers[0].Object == deletion.Object) {
				t.Errorf("it offers %+v", offers)
			}
		})
	}
}

// asking has GET /?CELL ask that cell, and POST /?CELL send it a letter.
func asking(factor int) App {
	app := answering(func(r *http.Request) string {
		if r.Method == http.MethodPost {
			Check(sluice.Mail(r.Context(), r.URL.RawQuery, nil))
			return ""
		}
		return fmt.Sprintf(`{"n":%d}`, factor*len(Must(sluice.Ask(r.Context(), r.URL.RawQuery, nil))))
	})
	app.OnAsk = func(context.Context, string, []byte) ([]byte, error) { return []byte("answer"), nil }
	app.OnMail = func(context.Context, string, []byte) error { return nil }
	return app
}

func TestASampleHasOtherCellsAnswersAndGoesWithThePurgeOfAnyCellInIt(t *testing.T) {
	t.Parallel()
	store := bucket.NewMemory()
	first := storingIn(t, store, asking(1))
	first.Must(http.MethodPost, "ada", "/?team", "")
	Eventually(t, "the letter has come", func() bool { return first.Old.Comparison.SampledCells()["team"] })
	first.Must(http.MethodGet, "bob", "/?team", "")
	index := storeAll(first, 4)
	want := map[string][]string{"POST /": {"ada"}, "OnMail": {"team", "ada"}, "GET /": {"bob", "team"}, "OnAsk": {"team", "bob"}}
	for _, one := range index {
		if !slices.EqualFunc(one.Cells, want[one.Route], func(hash keyspace.Hash, cell string) bool { return hash == keyspace.HashOf(cell) }) {
			t.Errorf("%s has the cells %v, want %v", one.Route, one.Cells, want[one.Route])
		}
	}
	first.Old.Comparison.Forget(func(cell string) bool { return cell == "team" })
	if cells := first.Old.Comparison.SampledCells(); len(cells) != 1 || !cells["ada"] {
		t.Errorf("the node still has samples of %v", cells)
	}

	th := storingIn(t, store, asking(1)) // It has no cell that could answer.
	order := lastMoments(th, asking(1), asking(2))
	order.Stored = index
	if found := await(th, order, ended); !slices.Equal(spots(found), []string{"GET /: body.n: value"}) || len(found.Stored) != len(index) || found.Findings.Gaps() != nil {
		t.Errorf("it has found %q in %v, with the gaps %v", spots(found), found.Stored, found.Findings.Gaps())
	}
	wanted := samples.Wanted{Differences: await(th, order, ended).Findings.Differences()}
	if shown := th.Old.Comparison.Examples(wanted); len(shown) != 1 || shown[0].Cell != "bob" || !slices.Contains(shown[0].New.Lines, compare.Line{Path: "body", Text: `{"n":12}`}) {
		t.Errorf("the examples are %+v", shown)
	}
	if th.Old.Comparison.Forget(func(cell string) bool { return cell == "team" }); th.Old.Comparison.Examples(wanted) != nil {
		t.Error("an example has outlasted the purge of a cell that it asked")
	}
}

// stalled is a store whose writes wait until their callers give up.
type stalled struct {
	bucket.Bucket
	began, ended chan struct{}
}

func (s stalled) Put(ctx context.Context, _ string, _ []byte, _ bucket.Condition) (string, error) {
	close(s.began)
	defer close(s.ended)
	<-ctx.Done()
	return "", ctx.Err()
}

func TestAPurgeEndsTheUploadOfItsCellsSample(t *testing.T) {
	t.Parallel()
	store := stalled{bucket.NewMemory(), make(chan struct{}), make(chan struct{})}
	th := storingIn(t, store, answering(saying("")))
	th.Must(http.MethodPut, "ada", "/", "")
	order := samples.Order{Answers: map[uint64]samples.Place{}, Pause: time.Hour}
	Eventually(t, "it is offered", func() bool { return len(th.Old.Comparison.Offers(&order)) == 1 })
	order.Answers[th.Old.Comparison.Offers(&order)[0].ID] = newPlace()
	th.Old.Comparison.Offers(&order)
	<-store.began
	th.Old.Comparison.Forget(func(cell string) bool { return cell == "ada" })
	select {
	case <-store.ended:
	default:
		t.Error("the upload goes on")
	}
	if offers := th.Old.Comparison.Offers(&order); offers != nil {
		t.Errorf("it still offers %+v", offers)
	}
}

func TestANodesOwnSampleStandsForAStoredOneOfItsShapeOnlyOnItsOwnState(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		differed, moved bool
		compared        int
	}{"it is as good": {compared: 1}, "the stored one has differed": {differed: true, compared: 2}, "it meets a later state": {moved: true, compared: 2}} {
		t.Run(name, func(t *testing.T) {
			store, app := bucket.NewMemory(), answering(saying("1"))
			th := storingIn(t, store, app)
			th.Must(http.MethodGet, "ada", "/", "")
			order := lastMoments(th, app, app)
			if order.Stored = storeAll(th, 1); c.differed {
				order.Stored[0].DifferedFrom = 1
			}
			if c.moved {
				next := th.Start(1, app)
				next.Comparison.Store = th.Old.Comparison.Store
				Check(th.HandOff(next))
				Eventually(t, "the sample has come", func() bool { return next.Comparison.SampledCells()["ada"] })
			}
			if found := await(th, order, ended); found.Findings["GET /"].Compared != c.compared || !found.Stored[order.Stored[0].Object] {
				t.Errorf("it has compared %d samples, and says %v of the stored one", found.Findings["GET /"].Compared, found.Stored)
			}
		})
	}
}
