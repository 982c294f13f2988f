// Package heartbeat tells whether a task that runs on another node is still alive.
//
// The evidence is the arrival of the task's messages at this node, not their effect in its cell. A message can wait long for a
// busy cell, or be refused, and that says nothing of its sender. The monitor is only in memory, so a cell's next holder listens
// for itself before it gives a task up.
package heartbeat

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// Interval is how long a task whose cell has moved waits between two messages, at most.
	Interval = CheckInterval / 3
	// CheckInterval is how often a holder checks on a task, and how long it listens for one that it has never heard from.
	CheckInterval = 5 * time.Second
	// timeout is how long a task may be silent after a message.
	timeout = 2 * CheckInterval
	// retention is how long a silent task is remembered. Forgetting one only makes its next check listen again.
	retention = 5 * time.Minute
)

// Monitor is a failure detector for tasks, which it knows by their ids. The zero Monitor is ready for concurrent use.
type Monitor struct {
	mu        sync.Mutex
	tasks     map[string]*watch
	nextPrune time.Time
}

type watch struct {
	// deadline is when the task counts as dead, unless a message is pending.
	deadline time.Time
	// pending counts its messages that have not been answered. A task sends nothing more until they are.
	pending int
	// tenure and checked are those of the last check.
	tenure  context.Context
	checked time.Time
}

// Arrived notes a message from a task. The caller must call answered once it has dealt with the message, or refused it.
func (m *Monitor) Arrived(id string) (answered func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.watchOf(id)
	w.pending++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		w.pending--
		w.deadline = time.Now().Add(timeout)
	}
}

// Check reports whether a task may be alive, and if so how soon to check again. tenure identifies this node's present hold on
// the task's cell. Silence before it does not count, because the task's messages then went to another node.
// leeway is how much longer than usual it may be silent.
func (m *Monitor) Check(id string, tenure context.Context, leeway time.Duration) (next time.Duration, alive bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.watchOf(id)
	left := time.Until(w.deadline)
	if left < CheckInterval && (w.tenure != tenure || w.pending > 0) {
		left = CheckInterval
		w.deadline = time.Now().Add(left)
	}
	w.tenure, w.checked = tenure, time.Now()
	if left <= 0 {
		left += leeway
	}
	return min(left, CheckInterval), left > 0
}

// watchOf returns a task's watch, and now and then forgets old ones. The caller has mu.
func (m *Monitor) watchOf(id string) *watch {
	now := time.Now()
	if now.After(m.nextPrune) {
		maps.DeleteFunc(m.tasks, func(_ string, w *watch) bool {
			return w.pending == 0 && min(now.Sub(w.deadline), now.Sub(w.checked)) > retention
		})
		m.nextPrune = now.Add(retention)
	}
	if m.tasks == nil {
		m.tasks = map[string]*watch{}
	}
	if m.tasks[id] == nil {
		m.tasks[id] = &watch{deadline: now}
	}
	return m.tasks[id]
}
