package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// SoundPath is where a controller answers Sound.
const SoundPath = "/controller/sound"

var errSlowLeader = errors.New("most hosts answer this controller late, and a standby promptly")

// Sound times the hosts at some addresses, for a leader that wonders whether this controller would do better.
func (c *Controller) Sound(ctx context.Context, addrs []string) ([]slowhost.Reading, error) {
	readings := make([]slowhost.Reading, min(len(addrs), timing.SoundedHosts))
	var sounding sync.WaitGroup
	for i := range readings {
		sounding.Go(func() {
			_, _, err := c.config.timePulse(ctx, addrs[i]) // The first opens the connection.
			for end := c.config.Clock.Now() + timing.Sounding; err == nil && c.config.Clock.Now() < end; {
				var took time.Duration
				_, took, err = c.config.timePulse(ctx, addrs[i])
				readings[i].Timed(took)
				readings[i].Overslept = max(readings[i].Overslept, c.config.oversleep(ctx, timing.PulseClosely))
			}
		})
	}
	sounding.Wait()
	return readings, nil
}

// yieldIfSlow ends the term once most hosts keep answering late, and a standby finds them prompt. It does not before from.
func (t *term) yieldIfSlow(from time.Duration) {
	for rest := max(from-t.config.Clock.Now(), slowhost.Round); t.sleep(t.ctx, rest, nil); {
		if rest = slowhost.Round; !t.hosts.lastJudge().BlamesLeader() {
			continue
		}
		rest = timing.Resound
		// Safeguard: stepping down only for a standby that does better.
		if standby := t.promptStandby(); standby != "" {
			ctx, cancel := t.timeout(t.ctx, timing.SaveEvents)
			// The log has the event even if the store does not.
			_ = t.events.record(ctx, fleet.Event{Kind: "slow", Message: "controller " + t.Name + " steps down: hosts answer it late, and " + standby + " promptly"})
			cancel()
			t.end(errSlowLeader)
		}
	}
}

// promptStandby returns the name of a controller to which the hosts answer promptly, or none.
func (t *term) promptStandby() string {
	var addrs []string
	hosts, _ := t.hosts.observe(nil)
	for _, h := range hosts {
		if h.Silent < timing.Forsaken && !h.Slow.Named() {
			addrs = append(addrs, h.Addr)
		}
	}
	for _, m := range t.controllers.members(t.ctx, t) {
		if m.Name == t.Name {
			continue
		}
		ctx, cancel := t.timeout(t.ctx, timing.Forsaken)
		readings, err := t.config.Sound(ctx, m.Addr, addrs)
		if cancel(); err == nil && slowhost.Prompt(readings) {
			return m.Name
		}
	}
	return ""
}
