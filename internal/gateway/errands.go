package gateway

import "sync"

// errands counts work that outlives its connection. Unlike a WaitGroup it may grow from nothing while someone waits,
// as when a client leaves just before its stream begins.
type errands struct {
	mu   sync.Mutex
	open int
	// none is closed when the last one ends.
	none chan struct{}
}

func (e *errands) begin() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.open++; e.open == 1 {
		e.none = make(chan struct{})
	}
}

func (e *errands) end() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.open--; e.open == 0 {
		close(e.none)
	}
}

func (e *errands) run(work func()) {
	e.begin()
	go func() {
		defer e.end()
		work()
	}()
}

// wait returns once there has been a moment without any.
func (e *errands) wait() {
	e.mu.Lock()
	none := e.none
	e.mu.Unlock()
	if none != nil {
		<-none
	}
}
