package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sort"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/testclock"
)

// advancer moves the clock for the test kits of both languages. A node that is no kit's has a nil one.
type advancer struct {
	file     string
	calendar *clock.Calendar
	// appSkips says that the app is in guests, which read the file too.
	appSkips bool
	node     *Node

	mu    sync.Mutex
	ahead time.Duration
}

// newAdvancer gives the calendar the time that the last node has left, before any timer can be set.
func newAdvancer(file string, calendar *clock.Calendar, runtime app.Runtime) (_ *advancer, err error) {
	if file == "" {
		return nil, nil
	}
	a := &advancer{file: file, calendar: calendar}
	_, a.appSkips = runtime.(app.Outside)
	a.ahead, err = testclock.Read(file)
	calendar.Skip(a.ahead, a.appSkips)
	return a, err
}

func (a *advancer) mount(mux *http.ServeMux, n *Node) {
	if a != nil {
		a.node, n.Features.Roster.Impatient = n, true
		testclock.Mount(mux, a.advance)
	}
}

// advance stops at each time when something is due, so that what that leads to is timed from then.
func (a *advancer) advance(ctx context.Context, millis int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if millis < 0 || millis > (testclock.Most-a.ahead).Milliseconds() {
		return errors.New("the clock goes only forward, and by at most 100 years in all")
	}
	a.node.Arrivals.Greet()
	for {
		if err := a.settle(ctx); err != nil || millis == 0 {
			return err
		}
		now := a.calendar.ForTimers().UnixMilli()
		step := int64(sort.Search(int(millis), func(i int) bool { return len(a.node.Due(now+int64(i))) > 0 }))
		ahead := a.ahead + time.Duration(step)*time.Millisecond
		if err := testclock.Write(a.file, ahead); err != nil {
			return err
		}
		a.ahead, millis = ahead, millis-step
		a.calendar.Skip(ahead, a.appSkips)
	}
}

// settle returns once nothing more would happen at this time. One kind of work can hand on to another between two looks at them, but
// only through a timer or a letter. So it takes two whole looks, with none of those ending meanwhile.
func (a *advancer) settle(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; {
		before := a.ended()
		work := a.work()
		if work == "" && a.work() == "" && a.ended() == before {
			return nil
		}
		if work != "" && time.Since(began) > testclock.Patience {
			return fmt.Errorf("the clock cannot advance: after %s, %s", testclock.Patience, work)
		}
		if due := a.due(); len(due) > 0 {
			a.node.Timers.FireOne(due[0]) // The loop would wait for its next tick.
		}
		time.Sleep(100 * time.Microsecond)
	}
	return context.Cause(ctx)
}

func (a *advancer) due() []string { return a.node.Due(a.calendar.ForTimers().UnixMilli()) }

func (a *advancer) ended() uint64 {
	firings, _ := a.node.Timers.Activity()
	delivered, failed := a.node.Mail.Counts()
	return firings + delivered + failed
}

// work says what is under way, if anything is.
func (a *advancer) work() string {
	if due := a.due(); len(due) > 0 {
		return fmt.Sprintf("the cell %s still has a timer that is due", due[0])
	}
	switch _, firing := a.node.Timers.Activity(); {
	case a.node.Features.Roster.Working():
		return "a task or a run's step is still under way"
	case a.node.Mail.Working():
		return "mail is still on its way"
	case firing:
		return "a timer's handler is still running"
	}
	return ""
}
