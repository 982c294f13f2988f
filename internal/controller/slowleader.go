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
	measured := c.config.Strain()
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
	strain := measured()
	for i := range readings {
		readings[i].Sender = strain
	}
	return readings, nil
}

// yieldIfSlow keeps asking the standbys while most hosts answer late, but not before from. No question
// waits for the last one, since on a network that loses many packets some take very long.
func (t *term) yieldIfSlow(from time.Duration) {
	t.sleep(t.ctx, from-t.config.Clock.Now(), nil)
	var once sync.Once
	for asked := 0; t.sleep(t.ctx, timing.Resound.After(1+asked/timing.QuickSoundings), nil); asked++ {
		if !t.hosts.lastJudge().BlamesLeader() {
			asked = 0
			continue
		}
		t.spawn(func() {
			// Safeguard: stepping down only for a standby that does better.
			if standby := t.promptStandby(); standby != "" && t.hosts.lastJudge().BlamesLeader() {
				once.Do(func() { t.yieldTo(standby) })
			}
		})
	}
}

func (t *term) yieldTo(standby string) {
	ctx, cancel := t.timeout(t.ctx, timing.SaveEvents)
	defer cancel()
	// The log has the event even if the store does not.
	_ = t.events.record(ctx, fleet.Event{Kind: "slow", Message: "controller " + t.Name + " steps down: hosts answer it late, and " + standby + " promptly"})
	t.end(errSlowLeader)
}

// promptStandby returns the name of a controller to which the hosts answer promptly and which would still be prompt if it led, or none.
func (t *term) promptStandby() string {
	var addrs []string
	hosts, _ := t.hosts.observe(nil)
	for _, h := range hosts {
		if !h.Slow.Named() {
			addrs = append(addrs, h.Addr)
		}
	}
	for _, m := range t.controllers.members(t.ctx, t) {
		if m.Name == t.Name {
			continue
		}
		ctx, cancel := t.timeout(t.ctx, timing.Forsaken)
		measured := t.config.Strain()
		readings, err := t.config.Sound(ctx, m.Addr, addrs)
		if cancel(); err == nil && slowhost.Prompt(readings) && !measured().Follows(readings) {
			return m.Name
		}
	}
	return ""
}
