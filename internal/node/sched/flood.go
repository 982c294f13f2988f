package sched

import "time"

// journal/node-overload.md has the figures behind these.
const (
	// A node is flooded once it has had to refuse requests for floodAfter, and has not caught up meanwhile.
	floodAfter = time.Second
	// floodWait is then how long a request may wait in the lobby.
	floodWait = 50 * time.Millisecond
	// It is as patient as before once floodEnds has passed, unless it has again been refusing for floodGoesOn without catching up.
	floodEnds, floodGoesOn = 500 * time.Millisecond, 200 * time.Millisecond
)

// flood tells an overload that lasts from a backlog that will end. A long queue serves no more requests than a short one, so in
// the first only the newest are kept. In the second, each refusal would be a request that had only to wait.
type flood struct {
	// began is when the first request was refused since the lobby was last empty, and lately when the last one was in a flood.
	began, lately time.Time
}

func (f *flood) isOn(now time.Time) bool { return now.Sub(f.lately) < floodEnds }

func (f *flood) noteCaughtUp() { f.began = time.Time{} }

func (f *flood) noteRefusal(now time.Time) {
	if f.began.IsZero() {
		f.began = now
	}
	// Safeguard: short stalls do not keep a flood going.
	if behind := now.Sub(f.began); behind >= floodAfter || behind >= floodGoesOn && f.isOn(now) {
		f.lately = now
	}
}

// stale counts the first requests of a lobby that are to be refused. The newest few never are.
func (f *flood) stale(lobby []time.Time, few int, now time.Time) (n int) {
	for f.isOn(now) && n < len(lobby)-few && now.Sub(lobby[n]) > floodWait {
		n++
	}
	return n
}
