package sched

import (
	"slices"
	"sort"
	"time"
)

// line has jobs that wait, in the order of their arrival. Its owner locks it.
type line []*waiter

type waiter struct {
	arrived  time.Time
	admitted chan struct{}
}

// place counts the jobs that did not arrive later than the given time.
func (l line) place(arrived time.Time) int {
	return sort.Search(len(l), func(i int) bool { return l[i].arrived.After(arrived) })
}

func (l *line) join(arrived time.Time) *waiter {
	w := &waiter{arrived, make(chan struct{})}
	l.insert(w)
	return w
}

func (l *line) insert(w *waiter) { *l = slices.Insert(*l, l.place(w.arrived), w) }

// remove takes out a job that has given up. It reports false if that had been admitted already.
func (l *line) remove(w *waiter) bool {
	i := slices.Index(*l, w)
	if i >= 0 {
		*l = slices.Delete(*l, i, i+1)
	}
	return i >= 0
}

func (l *line) admitFirst() {
	close((*l)[0].admitted)
	*l = (*l)[1:]
}
