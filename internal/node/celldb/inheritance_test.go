package celldb

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAnInheritanceTakesNoAnswersPlace(t *testing.T) {
	pool, ctx := testkit.Must(NewPool(Limits{CellBytes: 1 << 30, MemoryBytes: 64 << 20})), t.Context()
	defer pool.Close()
	file, now := io.NewSectionReader(bytes.NewReader(nil), 0, 0), Moment{Age: time.Hour, Commit: 2}
	for _, round := range []struct {
		record string
		ids    []string
	}{{"first", []string{"a", "b", "c"}}, {"second", []string{"c", "d", "e", "f"}}} { // Both want the same slots.
		b := Inheritance{Restore: 7}
		for _, id := range round.ids {
			b.Answers = append(b.Answers, Answer{ID: []byte(id), Record: []byte(round.record), Lifetime: time.Minute})
		}
		file = testkit.Must(pool.WithInheritance(ctx, file, b, now))
	}
	s := testkit.Must(pool.Open(ctx, file, file.Size()))
	defer s.Close()
	got := map[string]string{}
	err := s.EachAnswer(now.Age, func(a Answer) { got[string(a.ID)] = string(a.Record) })
	if want := "map[a:first b:first c:second d:second e:second f:second] 7 <nil>"; fmt.Sprint(got, testkit.Must(s.LastRestore()), err) != want {
		t.Errorf("got %v, %v; want %s", got, err, want)
	}
}
