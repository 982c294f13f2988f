package hostcpu

import (
	"runtime"
	"testing"
	"time"
)

func TestAHostIsBusyWhileLittleOfItsTimeIsIdle(t *testing.T) {
	var m Meter
	var sum Times
	now := time.Now()
	for _, step := range []struct {
		name  string
		after time.Duration
		idle  float64
		want  Load
	}{
		{"the first reading", time.Second, 0, Moderate},
		{"a third idle", time.Second, 0.33, Moderate},
		{"a twentieth idle", time.Second, 0.05, Busy},
		{"too soon for another reading", time.Millisecond, 1, Busy},
		{"idle again", time.Second, 0.9, Idle},
		{"after a long pause", time.Minute, 1, Moderate},
	} {
		now = now.Add(step.after)
		sum = Times{idle: sum.idle + step.idle*step.after.Seconds(), all: sum.all + step.after.Seconds()}
		if got := m.loadAt(now, func() (Times, error) { return sum, nil }); got != step.want {
			t.Errorf("%s: the load is %v", step.name, got)
		}
	}
}

func TestLinuxSaysHowItsTimeWasSpent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says")
	}
	if got, err := Read(); err != nil || got.all <= 0 || got.idle > got.all {
		t.Errorf("the times are %+v, and the error is %v", got, err)
	}
}
