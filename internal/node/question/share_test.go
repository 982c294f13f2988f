package question_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// fewPlaces gives a node 64 places, and 16 for questions.
func fewPlaces(l *launch.Limits) { l.MemoryBytes = 128 << 20 }

// startAskers has so many cells each play a script, a few milliseconds apart.
func startAskers(w *World, count int, script func(i int) []string) (answers []<-chan *link.Response) {
	for i := range count {
		answers = append(answers, w.Attempt(w.Script(CellName(i), script(i)...)))
		time.Sleep(3 * time.Millisecond)
	}
	return answers
}

func TestAStuckCellsAskersGiveWayToOtherCells(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		w.Expect(w.Script("org", add), "200")
		askers := startAskers(w, w.Kernel.Scheduler.Gate.Most(), func(int) []string { return []string{add, "ask org sleep 1s", read} })
		time.Sleep(600 * time.Millisecond)
		w.ExpectAtOnce(w.Script("other", read), "200 0.")
		last := len(askers) - 1
		w.ExpectFrom(askers[last], "refused: the node is overloaded: too many handlers are waiting for answers to their questions")
		for _, done := range askers[:last] {
			w.ExpectFrom(done, "200 1.")
		}
		w.Expect(w.Script(CellName(last), read), "200 0.")
		if errors := w.Traffic().Errors; errors != 0 {
			t.Errorf("the app is blamed for %d errors", errors)
		}
		time.Sleep(time.Second) // The last question's OnAsk may still be asleep.
	}, fewPlaces)
}

func TestABusyCellsAskersAreAllServed(t *testing.T) {
	InWorld(t, player(), func(_ *testing.T, w *World) {
		w.Expect(w.Script("org", add), "200")
		for _, done := range startAskers(w, 120, func(int) []string { return []string{"ask org sleep 110ms"} }) {
			w.ExpectFrom(done, "200")
		}
		time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
	}, fewPlaces)
}

func TestAFloodOfAskersLeavesPlacesToOtherCells(t *testing.T) {
	for name, c := range map[string]struct {
		asked int
		takes string
	}{"one cell that keeps answering": {1, "110ms"}, "many cells that are stuck": {50, "5s"}} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, player(), func(t *testing.T, w *World) {
				for i := range c.asked {
					w.Expect(w.Script(fmt.Sprint("org", i), add), "200")
				}
				var askers []<-chan *link.Response
				others := make(chan string, 60)
				for i := range 1600 { // For 8 s, of which the last 3 are judged.
					askers = append(askers, w.Attempt(w.Script(CellName(i), fmt.Sprint("ask org", i%c.asked, " sleep ", c.takes))))
					if time.Sleep(5 * time.Millisecond); i >= 1000 && i%10 == 0 {
						began, done := time.Now(), w.Attempt(w.Script(fmt.Sprint("other", i), read))
						go func() {
							got := Describe(<-done)
							if time.Since(began) > 250*time.Millisecond {
								got += fmt.Sprint(" after ", time.Since(began))
							}
							others <- got
						}()
					}
				}
				for range cap(others) {
					if got := <-others; got != "200 0." {
						t.Errorf("a cell that asks nothing got %s", got)
					}
				}
				for _, done := range askers {
					<-done
				}
				time.Sleep(time.Minute) // The last questions' OnAsk may still be asleep.
			}, fewPlaces)
		})
	}
}

func TestAskersWithAShortDeadlineGoOnThoughTheyFillTheNode(t *testing.T) {
	InWorld(t, impatient(), func(_ *testing.T, w *World) {
		w.Expect(w.Script("org", add), "200")
		for _, done := range startAskers(w, 90, func(int) []string { return []string{"ask org sleep 3s"} }) {
			w.ExpectFrom(done, "200 error: context deadline exceeded.")
		}
		time.Sleep(3 * time.Second) // The last question's OnAsk may still be asleep.
	}, fewPlaces)
}

func TestTwoStuckCellsLeavePlacesForOtherQuestions(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		for _, cell := range []string{"org0", "org1", "sound"} {
			w.Expect(w.Script(cell, add), "200")
		}
		askers := startAskers(w, 20, func(i int) []string { return []string{fmt.Sprint("ask org", i%2, " sleep 3s")} })
		w.ExpectAtOnce(w.Script("alice", "ask sound "+read), "200 1.")
		for _, done := range askers {
			w.ExpectFrom(done, "200")
		}
	}, fewPlaces)
}

func TestAskersThatHaveEveryPlaceDoNotKeepMigrationsOut(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		cells := w.Kernel.Scheduler.Gate.Most()
		team := func(i int) string { return strings.Replace(CellName(i), "cell", "team", 1) }
		for i := range cells {
			w.Expect(w.Script(team(i), add), "200")
		}
		w.MigrateTo(`CREATE TABLE more (a)`)
		for _, done := range startAskers(w, cells, func(i int) []string { return []string{"sleep 1s", "ask " + team(i) + " " + read} }) {
			w.ExpectFrom(done, "200 1.")
		}
		time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
	}, fewPlaces)
}
