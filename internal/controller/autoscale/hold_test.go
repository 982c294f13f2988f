package autoscale

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

// follow takes each recommendation at once, for an idle fleet whose nodes' reports edit changes.
func follow(size, seconds int, edit func(second, nodes int, r *control.Report)) (steps []Recommendation) {
	s := Scaler{Grace: 2 * time.Minute}
	for second := range seconds {
		samples := spreadOver(size, demand{})
		for i := range samples {
			edit(second, size, &samples[i].After)
		}
		var r Recommendation
		s, r = s.Next(time.Duration(second)*time.Second, testSpec(1, 20), size, samples)
		size, steps = r.Size, append(steps, r)
	}
	return steps
}

func TestTheProgramsOwnMemoryIsNoLoad(t *testing.T) {
	for _, c := range []struct {
		name        string
		loadMiB     int64
		least, most int
	}{{"idle", 0, 1, 1}, {"with load that more nodes can share", 100, 4, 6}} {
		steps := follow(2, 600, func(_, nodes int, r *control.Report) {
			r.Usage.MemoryLimit, r.Usage.ProgramBytes = 256<<20, 215<<20
			r.Usage.MemoryBytes = 218<<20 + c.loadMiB<<20/int64(nodes)
		})
		if last := steps[599]; last.Size < c.least || last.Size > c.most {
			t.Errorf("%s: settled on %+v, want %d to %d nodes", c.name, last, c.least, c.most)
		}
	}
}

func TestAFleetHasRoomForItsSockets(t *testing.T) {
	const limit, need = 256 << 20, 10 * 256 << 20
	for _, first := range []int{10, 20} {
		steps := follow(first, 600, func(_, nodes int, r *control.Report) {
			r.Usage.MemoryLimit, r.Usage.SocketsNeed = limit, need/int64(nodes)
			r.Usage.MemoryBytes = r.Usage.SocketsNeed / 2
		})
		if last := steps[599]; last.Size < 14 || last.Size > 17 {
			t.Errorf("with sockets that fill ten nodes, %d settled on %+v", first, last)
		}
	}
}

func TestAShrinkWaitsForRunningTasks(t *testing.T) {
	for _, c := range []struct {
		name string
		// oldest is the age of the oldest task, in seconds. The shrink is due at 60 s.
		oldest    func(second int) int
		shrinksAt int
	}{
		{"no tasks", func(int) int { return 0 }, 60},
		{"tasks that run until 300 s", func(s int) int { return onlyBefore(300, s, s+1) }, 300},
		{"an endless stream of 10 s tasks", func(int) int { return 10 }, 70},
		{"a long task that has just started, after one that outlasted the grace", func(s int) int { return onlyBefore(400, s, s%200+1) }, 400},
	} {
		steps := follow(4, 500, func(second, _ int, r *control.Report) {
			r.Traffic.OldestTask = time.Duration(c.oldest(second)) * time.Second
		})
		before, after := steps[c.shrinksAt-1], steps[c.shrinksAt+1]
		if before.Size != 4 || after.Size != 2 || c.shrinksAt > 60 && !strings.Contains(before.Reason, "tasks") {
			t.Errorf("%s: around %d s, went from %+v to %+v", c.name, c.shrinksAt, before, after)
		}
	}
}

func onlyBefore(end, second, age int) int {
	if second >= end {
		return 0
	}
	return age
}
