//go:build linux

package faults

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
)

func (r *run) noteExposed() {
	nodes := running(r.Lab)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range nodes {
		if !slices.Contains(r.exposed, node.Name) {
			r.exposed = append(r.exposed, node.Name)
		}
	}
}

// hasLostANode reports whether a node that met one of the run's faults has died or been given up. Samples stay lost, so any time counts.
// It reads logs, since a leader that crashes loses its last events.
func (r *run) hasLostANode() bool {
	r.mu.Lock()
	exposed := slices.Clone(r.exposed)
	r.mu.Unlock()
	return slices.ContainsFunc(r.Controllers, func(m *testcluster.Machine) bool { return tellsOfALoss(m.Log(), exposed) })
}

var lossLine = regexp.MustCompile(`msg="(?:gave up on |recovering \d+ ranges of )?([^ :]+).* fleet=` + notes + ` event=(?:lost|exit|recover)\s`)

func tellsOfALoss(log string, nodes []string) bool {
	return slices.ContainsFunc(lossLine.FindAllStringSubmatch(log, -1), func(match []string) bool { return slices.Contains(nodes, match[1]) })
}

func TestOnlyTheLossOfANodeThatMetAFaultExcusesAWait(t *testing.T) {
	for said, want := range map[[3]string]bool{
		{notes, "lost", "gave up on n-1: it is silent"}:                  true,
		{notes, "exit", "n-1 no longer runs (signal: killed)"}:           true,
		{notes, "recover", "recovering 4 ranges of n-1 to n-2"}:          true,
		{notes, "recover", "recovering 4 ranges of n-2 to n-1"}:          false,
		{notes, "lost", "gave up on n-12: it is silent"}:                 false,
		{notes, "handoff", "n-1 hands its cells over through the store"}: false,
		{"other", "lost", "gave up on n-1: it is silent"}:                false,
	} {
		line := fmt.Sprintf("level=INFO msg=%q fleet=%s event=%s\n", said[2], said[0], said[1])
		if got := tellsOfALoss(line, []string{"n-1"}); got != want {
			t.Errorf("%s: got %v", line, got)
		}
	}
}
