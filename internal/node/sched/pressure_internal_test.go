package sched

import (
	"testing"
	"time"
)

func TestWaitsAtTheGateMakeANodeBusy(t *testing.T) {
	g := NewGate(64)
	if NewPressure(g).IsBusy() {
		t.Error("an idle node is busy")
	}
	pressure := NewPressure(g)
	g.waited.Add(int64(time.Hour))
	if !pressure.IsBusy() {
		t.Error("the waits were not noticed")
	}
}
