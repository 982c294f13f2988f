package sim

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// gauge is a Prometheus with one value. It has no data while that is empty. The simulation's mu guards it.
type gauge struct {
	value string
	asked int
}

func (b *testbed) serveGauge(value string) *gauge {
	g := &gauge{value: value}
	b.set(func() {
		b.services = func(*http.Request) (*http.Response, error) {
			b.mu.Lock()
			defer b.mu.Unlock()
			var series string
			if g.asked++; g.value != "" {
				series = fmt.Sprintf(`{"metric":{},"value":[1,%q]}`, g.value)
			}
			body := `{"status":"success","data":{"resultType":"vector","result":[` + series + `]}}`
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
		}
	})
	return g
}

// bake has release 2 stand at a stage, under a check of the gauge.
func (b *testbed) bake(watch, interval string) {
	b.serve(2, "")
	b.apply(fmt.Sprintf("nodes: 2\nrollout: {watch: 0s, stages: [{percent: 50, watch: %s}], checks: "+
		"[{name: errors, interval: %s, prometheus: {address: 'http://prometheus', query: errors, max: 0.01}}]}", watch, interval))
	b.deploy("good2", fleet.Options{})
	b.awaitReason("watching the stage at 50%", 20*time.Second)
}

func TestAWatchAndItsChecksOutlastTheirLeaders(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		g := b.serveGauge("0")
		b.bake("5m", "1m")
		began := b.Now()
		for range 3 {
			b.Run(85 * time.Second)
			b.replaceControllers()
		}
		b.awaitDone("notes", 2*time.Minute)
		if took := b.Now() - began; took < 5*time.Minute {
			t.Errorf("the watch took only %s", took)
		}
		b.set(func() {
			if g.asked < 5 || g.asked > 15 {
				t.Errorf("the check was asked %d times", g.asked)
			}
		})
	})
}

func TestANewLeaderGoesOnCountingAChecksFailuresAtItsInterval(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		g := b.serveGauge("0")
		b.bake("1h", "1m")
		b.set(func() { g.value = "0.25" })
		b.awaitReason("checks_pass: errors is 0.25", 2*time.Minute)
		began := b.Now()
		for b.status("notes").Verdict == "" && b.Now()-began < 3*time.Minute {
			b.Run(15 * time.Second)
			b.replaceControllers()
			b.Run(2 * time.Second)
		}
		if verdict, took := b.status("notes").Verdict, b.Now()-began; verdict != "checks: errors is 0.25, above its max of 0.01" || took < 115*time.Second {
			t.Errorf("after %s the verdict is %q", took, verdict)
		}
	})
}

func TestAMonitorWithoutDataStopsTheWatchAndGivesNoVerdict(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		g := b.serveGauge("0")
		b.bake("1m", "5s")
		b.set(func() { g.value = "" })
		b.Run(2 * time.Minute)
		s := b.status("notes")
		if s.Phase != fleet.Paused || s.Reason != "checks_pass: errors has no data" || s.Verdict != "" || s.Checks[0].State != fleet.CheckUnknown {
			t.Fatalf("the status is %+v", s)
		}
		b.set(func() { g.value = "0" })
		if took := b.awaitDone("notes", 2*time.Minute); took < 50*time.Second {
			t.Errorf("the release was watched for only %s more", took)
		}
	})
}

func TestAChecksAnswerOf503HoldsARolloutAndGivesNoVerdict(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		answerWith := func(status int) {
			b.set(func() {
				b.services = func(*http.Request) (*http.Response, error) {
					return &http.Response{StatusCode: status, Body: http.NoBody}, nil
				}
			})
		}
		answerWith(http.StatusOK)
		b.serve(2, "")
		b.apply("nodes: 2\nrollout: {watch: 0s, stages: [{percent: 50, watch: 1m}], checks: [{name: health, interval: 5s, url: 'http://monitor/'}]}")
		b.deploy("good2", fleet.Options{})
		b.awaitReason("watching the stage at 50%", 20*time.Second)
		moved := b.status("notes").Moved
		answerWith(http.StatusServiceUnavailable)
		b.Run(3 * time.Minute)
		s := b.status("notes")
		if s.Phase != fleet.Paused || !strings.Contains(s.Reason, "503") || s.Moved != moved || s.Verdict != "" || s.Checks[0].State != fleet.CheckUnknown || s.Checks[0].Failed > 0 {
			t.Fatalf("the status is %+v", s)
		}
		answerWith(http.StatusOK)
		if took := b.awaitDone("notes", 2*time.Minute); took < 50*time.Second {
			t.Errorf("the release was watched for only %s more", took)
		}
	})
}

func TestAReleaseLeavesItsStopOnlyOnAFreshAnswer(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		g := b.serveGauge("0")
		b.bake("20s", "1h")
		b.Run(5 * time.Second)
		b.set(func() { g.value = "1" })
		b.Run(time.Minute)
		if s := b.status("notes"); s.Moved == 1 || s.Verdict != "" || s.Checks[0].Failed != 1 {
			t.Errorf("the status is %+v", s)
		}
	})
}

func TestAGroupsBakeOutlastsItsLeaderAndAQueuedDeployKeepsItsCommit(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		rs := b.serveReceivers()
		b.apply("nodes: 2\nnotify: [{url: 'http://chat/', on: [start, hold]}]\ngroups: {staff: [ada], bank: [bob]}\nrollout: {watch: 0s, stages: [{group: staff, watch: 2m}]}")
		b.deploy("good2", fleet.Options{})
		b.awaitReason("watching the group staff", 30*time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			return fleet.Order{}.Queue(f, f.Deploy("good", "test", fleet.Options{}, b.wall()).From(fleet.Provenance{Commit: "abc"}), "request", b.present()), nil
		})
		b.Run(100 * time.Second)
		b.replaceControllers()
		b.awaitNotices(rs, "start 2, start 3") // It waits for a minute, so the watch cannot have begun again.
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.Hold(fleet.Hold{Group: "bank", Until: b.wall().Add(time.Hour)}, b.wall())
		})
		if taken := b.awaitNotices(rs, "start 2, start 3, hold 3"); taken[1].Commit != "abc" || !strings.Contains(taken[2].Message, "the group bank is held") {
			t.Errorf("the notices are %+v", taken)
		}
	})
}
