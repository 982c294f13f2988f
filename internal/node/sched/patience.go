package sched

import "time"

// patience times one job's wait for its cell.
type patience struct {
	// over gets the reason to wait no longer.
	over    chan error
	stopped chan struct{}
	// first starts the goroutine that looks at the cell. Most waits end before that.
	first *time.Timer
}

func (q *queue) bePatient() patience {
	over, stopped, began := make(chan error, 1), make(chan struct{}), time.Now()
	return patience{over, stopped, time.AfterFunc(lookEvery, func() { over <- q.outwait(began, stopped) })}
}

func (p patience) stop() {
	p.first.Stop()
	close(p.stopped)
}

// outwait returns the error of a wait that has lasted too long, or nil once stopped is closed.
func (q *queue) outwait(began time.Time, stopped <-chan struct{}) error {
	var waited, counted time.Duration
	for {
		passed := time.Since(began) - waited
		waited += passed
		// Safeguard: a wait behind Sluice's own work does not count.
		if q.heldUp.Load() == 0 {
			counted += passed
		}
		switch {
		case counted >= MaxCellWait:
			return ErrExpired
		case waited >= MaxHeldUp:
			return ErrHeldUp
		}
		select {
		case <-time.After(lookEvery):
		case <-stopped:
			return nil
		}
	}
}
