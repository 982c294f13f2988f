package blame

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

const now = time.Hour

func repeated(times int, cause Cause, age time.Duration) (r Record) {
	for range times {
		r = r.With(Loss{Cause: cause, At: now, Age: age, Release: 1, Host: "h", Line: "a"})
	}
	return r
}

func TestWhatCountsAsACrash(t *testing.T) {
	for name, c := range map[string]struct {
		Record
		want int
	}{
		"an exit by its own fault":    {repeated(1, Crashed, time.Hour), 1},
		"three young kills":           {repeated(3, Killed, time.Second), 0},
		"the fourth":                  {repeated(4, Killed, time.Second), 1},
		"kills of nodes that lasted":  {repeated(9, Killed, timing.KilledYoung), 0},
		"the fourth young hang":       {repeated(4, Hung, time.Second), 1},
		"nodes that lost their store": {repeated(9, Storeless, time.Second), 0},
		"pardoned crashes":            {repeated(9, Crashed, time.Second).Pardon(1), 0},
	} {
		if got := c.Charges(now, 0, nil).Releases[1].Crashes; got != c.want {
			t.Errorf("%s: %d crashes, want %d", name, got, c.want)
		}
	}
}

func TestFailedStartsStopCounting(t *testing.T) {
	r := repeated(3, Stillborn, 0)
	for name, c := range map[string]struct {
		Charges
		release, host int
	}{
		"not yet":            {r.Charges(now, 0, nil), 3, 3},
		"with time":          {r.Charges(now+timing.Memory+1, 0, nil), 0, 0},
		"when one is ready":  {r.Charges(now+1, 0, map[int]time.Duration{1: now + 1}), 0, 3},
		"with a new release": {r.Charges(now+1, now+1, nil), 3, 0},
		"a host's refusals":  {repeated(3, Refused, 0).Charges(now, 0, nil), 0, 3},
	} {
		if release, host := c.Releases[1].StartFailures.Count, c.Hosts["h"].Shunned.Count; release != c.release || host != c.host {
			t.Errorf("%s: %d count against the release and %d against the host", name, release, host)
		}
	}
}

func TestOnlyThePresentRunOfMisstartsCountsAgainstAHost(t *testing.T) {
	r := Record{{Cause: Refused, At: now - 2*timing.Memory, Release: 1, Host: "earlier"}, {Cause: Refused, At: now, Release: 1, Host: "now"}, {Cause: Refused, At: now, Release: 2, Host: "other"}}
	for _, host := range []string{"earlier", "now", "other"} {
		if got := r.Charges(now, 0, nil).Misstarted(host, 1); got != (host == "now") {
			t.Errorf("that %q has failed to start release 1 is %v", host, got)
		}
	}
}

// The nodes on a host that is cut off from the store all run out of time together, while one elsewhere starts well.
func TestStartsThatFailBesideOneThatSucceedsSayNothingOfTheRelease(t *testing.T) {
	r := repeated(15, Unready, 15*time.Second)
	for ready, want := range map[time.Duration]int{now - 2*time.Second: 0, now - 16*time.Second: 15} {
		if got := r.Charges(now, 0, map[int]time.Duration{1: ready}).Releases[1].Misstarts.Count; got != want {
			t.Errorf("%d misstarts, %s after a node became ready; want %d", got, now-ready, want)
		}
	}
}
