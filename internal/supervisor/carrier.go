package supervisor

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
)

// resaveAt is how far the saved time may drift from the cluster's.
const resaveAt = 500 * time.Millisecond

// carrier carries the cluster's time on while there is no leader, and across restarts of the supervisor. No wall clock has a part in that.
type carrier struct {
	path, boot  string
	uptime      func() time.Duration
	newCalendar func() *clock.Calendar

	unsaved clock.Bell

	mu       sync.Mutex
	calendar *clock.Calendar
	saved    savedTime
}

// savedTime is the cluster's time at one moment of one boot.
type savedTime struct {
	At     time.Time     `json:"at"`
	Origin int64         `json:"origin"`
	Boot   string        `json:"boot"`
	Uptime time.Duration `json:"uptime"`
}

func (s savedTime) at(uptime time.Duration) time.Time { return s.At.Add(uptime - s.Uptime) }

// thisBoot names the count that clock.Uptime reads. A container may have a count of its own, by a time namespace.
func thisBoot() string {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without the file has no such namespaces.
	return proc.Machine() + " " + string(offsets)
}

func openCarrier(path, boot string, uptime func() time.Duration, newCalendar func() *clock.Calendar) *carrier {
	c := &carrier{path: path, boot: boot, uptime: uptime, newCalendar: newCalendar, calendar: newCalendar(), unsaved: clock.NewBell()}
	if saved, err := checked.ReadFile[savedTime](path); err == nil && saved.Boot == boot && saved.Uptime <= uptime() {
		c.saved = saved
		c.calendar.Follow(clock.Reading{At: saved.at(uptime()), Origin: saved.Origin})
	}
	return c
}

// follow takes in what the leader has just said. A leader of protocol 6 says nothing.
func (c *carrier) follow(told clock.Reading) {
	if told.At.IsZero() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if told.Origin != c.saved.Origin {
		c.calendar = c.newCalendar() // The cluster's clock has been reset, perhaps to an earlier time.
	}
	c.calendar.Follow(told)
	now := savedTime{At: c.calendar.Now(), Origin: told.Origin, Boot: c.boot, Uptime: c.uptime()}
	if now.Origin == c.saved.Origin && now.At.Sub(c.saved.at(now.Uptime)).Abs() < resaveAt {
		return
	}
	c.saved = now
	c.unsaved.Ring()
}

// keepSaved works until ctx ends. It is apart from follow, since a slow disk must not make the host look silent.
func (c *carrier) keepSaved(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.unsaved:
		}
		c.mu.Lock()
		saved := c.saved
		c.mu.Unlock()
		if err := checked.WriteFile(c.path, saved, false); err != nil { // It is of no use after a reboot, so it is not synced.
			slog.Warn("cannot save the cluster's time, and may forget it at a restart", "err", err)
			_ = os.Remove(c.path) // An older time is worse than none. Nothing more can be done if this fails too.
		}
	}
}

func (c *carrier) tell(context.Context, struct{}) (clock.Reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calendar.Read(), nil
}
