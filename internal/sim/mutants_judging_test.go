package sim

// These safeguards matter only when the leader changes while a release is being judged.
func init() {
	for test, m := range map[string]removal{
		"TestTranscripts/150": {"doubts that outlast their leader", "range h.Doubts {", "range h.Doubts[:0] {"},
		"TestTranscripts/159": {"a new leader's own look at a release on trial", "timing.OwnLook", "0"},
		"TestTranscripts/77":  {"a baseline that outlasts its leader", "o.Trial.Inherit(saved.Baseline)", "_ = saved"},
		"TestTranscripts/59":  {"no verdict on errors without a baseline", "c.Trial.BaselineLost()", "false"},
		"TestTranscripts/124": {"judging a rollback by the cells that nodes which stay are given", "if returned.Release == t.New {", "if false {"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), test
	}
}

// This one matters only when a holder dies and nobody tells of it.
func init() {
	m := removal{"a failed copy counts again only between nodes that live", "if c.Failures == 0 ||", "if true ||"}
	mutants, scripted[m.safeguard] = append(mutants, m), "TestTranscripts/60"
}
