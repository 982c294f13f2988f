package plan

import "testing"

func TestARolloutWaitsForANodeThatCannotReadItsCells(t *testing.T) {
	check(t, rolling, []row{{"a holder cannot", func(s *scene) { s.node("a1").PackProbe.Readable = now }, "", AllRangesHeld}})
}
