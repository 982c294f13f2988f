package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/notify"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// receivers are the hosts "chat", which takes notices unless it is down, and "mute", which never answers. No other host is there.
// The simulation's mu guards them.
type receivers struct {
	down  bool
	taken []notify.Message
}

func (b *testbed) serveReceivers() *receivers {
	rs := &receivers{}
	b.set(func() {
		b.services = func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "mute" {
				<-r.Context().Done()
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			if r.URL.Host != "chat" || rs.down {
				return nil, errors.New("no route to host")
			}
			var m notify.Message
			body, _ := io.ReadAll(r.Body)
			err := json.Unmarshal(body, &m)
			rs.taken = append(rs.taken, m)
			return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, err
		}
	})
	return rs
}

// awaitNotices waits until chat has had exactly these, repeats aside.
func (b *testbed) awaitNotices(rs *receivers, want string) (taken []notify.Message) {
	b.t.Helper()
	var got string
	defer func() { b.t.Log("the notices are", got) }()
	b.await("notices "+want, time.Minute, func() bool {
		var kinds []string
		taken = nil
		b.set(func() {
			for _, m := range rs.taken {
				if !slices.Contains(taken, m) {
					taken, kinds = append(taken, m), append(kinds, fmt.Sprint(m.Kind, " ", m.Release))
				}
			}
		})
		got = strings.Join(kinds, ", ")
		return got == want
	})
	return taken
}

func TestNoticesOutlastTheirLeadersAndTheirReceiversOutage(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		rs := b.serveReceivers()
		b.set(func() { rs.down, b.rate = true, 50 })
		b.apply("nodes: 2\nrollout: {watch: 1s}\nnotify: [{url: 'http://chat/'}]")
		good := fleet.Provenance{Commit: "abc123", Link: "https://example.test/1"}
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.Deploy("good", "test", fleet.Options{}, b.wall()).From(good), nil
		})
		b.replaceControllers() // Before the outbox can have been saved.
		b.awaitDone("notes", 20*time.Second)
		b.deploy(slow, fleet.Options{})
		b.awaitVerdictOf("latency")
		b.replaceControllers()
		b.rollBack()
		b.awaitDone("notes", 20*time.Second)
		b.Run(time.Second)
		b.replaceControllers()
		b.set(func() { rs.down = false })
		taken := b.awaitNotices(rs, "start 1, end 1, start 2, verdict 2, rollback 3, end 3")
		if taken[0].Provenance != good || taken[3].Commit != "" || taken[4].Provenance != good || !strings.Contains(taken[3].Message, "is bad: latency") {
			t.Errorf("the notices are %+v", taken)
		}

		b.Run(time.Second)
		b.set(func() { rs.taken = nil })
		b.replaceControllers()
		b.Run(5 * time.Second)
		if b.awaitNotices(rs, ""); len(b.record().Notices.Fresh) > 0 {
			t.Errorf("the fleet's record still has %v", b.record().Notices)
		}
	})
}

func TestADeadReceiverDelaysNeitherARolloutNorAnotherReceiver(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good2", fleet.Options{})
		alone := b.awaitDone("notes", 20*time.Second)
		rs, began := b.serveReceivers(), b.Now()
		b.apply("nodes: 2\nrollout: {watch: 0s}\nnotify: ['http://mute/', {url: 'http://chat/', on: [end]}]")
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", 20*time.Second)
		if b.awaitNotices(rs, "end 3"); b.Now()-began > alone+time.Second {
			t.Errorf("it took %s, and %s without receivers", b.Now()-began, alone)
		}
	})
}

func TestEachHoldIsToldOnce(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		const file = "nodes: 4\nnotify: [{url: 'http://chat/', on: [hold]}]\nrollout: {watch: 0s, stages: [{percent: 50, manual: true}], checks: [%s]}"
		b.serve(4, "")
		rs := b.serveReceivers()
		b.apply(fmt.Sprintf(file, "'http://monitor/'"))
		b.deploy("good2", fleet.Options{})
		b.awaitNotices(rs, "hold 2")
		b.replaceControllers()
		b.Run(30 * time.Second)
		b.apply(fmt.Sprintf(file, ""))
		b.awaitReason("waits for an operator", 20*time.Second)
		b.Run(5 * time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return fleet.Order{Seen: f.Seen()}.Pause(f) })
		for i, m := range b.awaitNotices(rs, "hold 2, hold 2, hold 2") {
			if want := []string{"http://monitor/ does not answer", "the stage at 50% waits", "an operator paused"}[i]; !strings.Contains(m.Message, want) {
				t.Errorf("got %q, want %q", m.Message, want)
			}
		}
	})
}
