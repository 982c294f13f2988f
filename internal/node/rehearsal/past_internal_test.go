package rehearsal

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

func (p *past) read(route, cell string, headerBytes int) {
	s := &sample{trial: trial{Route: route, Request: &link.Request{Header: http.Header{"Cookie": {strings.Repeat("x", headerBytes)}}}}}
	s.Image.Info.Name = cell
	slice := p.present()
	slice.mu.Lock()
	defer slice.mu.Unlock()
	slice.add(s, "")
}

func drain(sr *sampler) (cells map[string]bool) {
	cells = map[string]bool{}
	for s := sr.take(anySample); s != nil; s = sr.take(anySample) {
		cells[s.Image.Info.Name] = true
		sr.done(s)
	}
	return cells
}

func TestThePastHasEveryNewReadOfItsTimeAndThenForgetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, wanted = 3000, 3750 * time.Millisecond
		p, to := newPast(8<<20), newSampler()
		for i := range reads { // That is 250 a second.
			p.read("GET /a", fmt.Sprint(i), 500)
			time.Sleep(4 * time.Millisecond)
		}
		p.forget(func(cell string) bool { return cell == "2990" })
		covered, cells := p.moveTo(to, wanted), drain(to)
		for i := range reads {
			age := time.Duration(reads-i) * 4 * time.Millisecond
			if has := cells[fmt.Sprint(i)]; has && (age > wanted+sliceTime || i == 2990) || !has && age <= wanted && i != 2990 {
				t.Fatalf("read %d is %v old, and is kept: %v", i, age, has)
			}
		}
		if again := p.moveTo(newSampler(), wanted); covered != wanted || again != 0 {
			t.Errorf("it stands for %v, and then for %v", covered, again)
		}
		p.read("GET /a", "last", 0)
		time.Sleep(control.RehearsalPast + 2*sliceTime)
		if synctest.Wait(); len(p.slices) > 0 || p.newest.Load() != nil {
			t.Error("an idle node keeps its last reads")
		}
	})
}

func TestAPastStandsOnlyForTimeOfWhichNothingIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		young, crowded, to := newPast(8<<20), newPast(1<<20), newSampler()
		crowded.read("GET /a", "first", 0)
		time.Sleep(time.Minute)
		young.read("GET /a", "first", 0)
		for i := range 100 {
			crowded.read("GET /a", fmt.Sprint(i), 10<<10)
		}
		crowded.read("GET /rare", "rare", 10<<10)
		time.Sleep(2 * time.Second)
		if got := young.moveTo(newSampler(), 3*time.Second); got != 2*time.Second {
			t.Errorf("a node that has had reads for 2 s has a past of %v", got)
		}
		got := crowded.moveTo(to, 3*time.Second)
		if cells := drain(to); got != time.Second || !cells["rare"] || len(cells)*10<<10 > crowded.sliceBytes {
			t.Errorf("a past that lacked room until 1 s ago stands for %v, and has %v", got, cells)
		}
		if none := newPast(0); none.present() != nil || none.moveTo(to, time.Second) != 0 {
			t.Error("a node without memory for samples has a past")
		}
	})
}

func TestOnlyAHostThatIsNotBusyEndsItsSamplingSooner(t *testing.T) {
	const whole, step = 5 * time.Second, 10 * time.Millisecond
	for load, want := range map[hostcpu.Load][2]time.Duration{
		hostcpu.Idle:     {1250 * time.Millisecond, whole},
		hostcpu.Moderate: {1250 * time.Millisecond, 1250*time.Millisecond + idleWait},
		hostcpu.Busy:     {whole, whole},
	} {
		c := sampleClock{past: whole * 3 / 4}
		for !c.isUp(whole) {
			c.advance(c.real+step, whole, load)
		}
		got := [2]time.Duration{c.real}
		for ; c.awaitsIdleHosts(whole); c.advance(c.real+step, whole, load) {
			if c.elapsed(whole) >= whole {
				t.Fatalf("load %d: after %v, slow trials have no time left", load, c.real)
			}
		}
		if got[1] = c.real; got != want {
			t.Errorf("load %d: sampling and the wait for idle hosts end after %v, want %v", load, got, want)
		}
	}
}
