package sched

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

// oneAtATime returns a scheduler that lets one job be active which is no request.
func oneAtATime() *Scheduler {
	s := New(launch.Limits{MemoryBytes: 1 << 30, BodyBytes: 1 << 20})
	s.Gate.Resize(2, 2)
	return s
}

func TestWorkThatIsDuePassesWorkThatCanWaitButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, order := oneAtATime(), make(chan string, 3)
		running := testkit.Must(s.Enter(t.Context(), Due, "running", 0))
		queue := func(class Class, cell string) {
			go func() {
				turn := testkit.Must(s.Enter(t.Context(), class, cell, 0))
				order <- cell
				turn.Leave()
			}()
			synctest.Wait()
		}
		queue(Background, "backfill")
		time.Sleep(backgroundLag / 2)
		queue(Due, "soon")
		time.Sleep(backgroundLag)
		queue(Due, "late")
		running.Leave()
		if got := fmt.Sprintln(<-order, <-order, <-order); got != "soon backfill late\n" {
			t.Errorf("the order was %s", got)
		}
	})
}

func TestWorkThatWaitsForABusyCellHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := oneAtATime()
		request := testkit.Must(s.Enter(t.Context(), Request, "busy", 0))
		go func() { testkit.Must(s.Enter(t.Context(), Due, "busy", 0)).Leave() }()
		synctest.Wait()
		began := time.Now()
		testkit.Must(s.Enter(t.Context(), Due, "idle", 0)).Leave()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("it waited for %v", waited)
		}
		request.Leave()
	})
}

func TestWorkThatGivesUpLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := oneAtATime()
		giveUp := func(where, cell string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := s.Enter(ctx, Due, cell, 100); !errors.Is(err, ErrExpired) {
				t.Errorf("a wait %s ended with %v", where, err)
			}
		}
		request := testkit.Must(s.Enter(t.Context(), Request, "a", 100))
		giveUp("behind a request", "a")
		timer := testkit.Must(s.Enter(t.Context(), Due, "b", 100))
		giveUp("behind the cell's other work", "b")
		giveUp("in the backlog", "c")
		request.Leave()
		timer.Leave()
		if left := len(s.cells.cells) + len(s.others.cells) + s.Backlog() + s.backlog.active; left != 0 {
			t.Errorf("%d entries are left", left)
		}
	})
}

func TestABusyCellsWorkKeepsItsPlaceInTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, order := oneAtATime(), make(chan string, 5)
		running := testkit.Must(s.Enter(t.Context(), Due, "running", 0))
		for _, cell := range []string{"hot", "hot", "a", "b", "c"} {
			go func() {
				turn := testkit.Must(s.Enter(t.Context(), Due, cell, 0))
				order <- cell
				time.Sleep(time.Millisecond)
				turn.Leave()
			}()
			time.Sleep(time.Millisecond)
		}
		running.Leave()
		time.Sleep(time.Second)
		// The second gets to the backlog only once the first has left, and by then the next has been called.
		if got := fmt.Sprintln(<-order, <-order, <-order, <-order, <-order); got != "hot a hot b c\n" {
			t.Errorf("the order was %s", got)
		}
	})
}

func TestHeavyRequestsAndOtherWorkStarveNeither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 50 * time.Millisecond
		s := oneAtATime()
		ctx, cancel := context.WithTimeout(t.Context(), 800*each)
		defer cancel()
		var heavy, letters atomic.Int64
		var workers sync.WaitGroup
		repeat := func(count *atomic.Int64, enter func() (Turn, error)) {
			workers.Go(func() {
				for ctx.Err() == nil {
					if turn, err := enter(); err == nil {
						time.Sleep(each)
						count.Add(1)
						turn.Leave()
					}
				}
			})
		}
		for i := range 4 {
			repeat(&heavy, func() (Turn, error) { return s.EnterHeavy(ctx, fmt.Sprint("large", i)) })
			repeat(&letters, func() (Turn, error) { return s.Enter(ctx, Due, fmt.Sprint("small", i), 0) })
		}
		if workers.Wait(); heavy.Load() < 650 || letters.Load() < 80 {
			t.Errorf("%d heavy requests and %d letters have run", heavy.Load(), letters.Load())
		}
	})
}
