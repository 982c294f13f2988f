package sockets

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
)

func TestATrimKeepsWhatASocketLacksThoughTheHindmostOvertakesIt(t *testing.T) {
	hs := NewHubs()
	h := hs.hub("a")
	h.tenure = t.Context()
	for id, position := range map[string]int64{"unheard": 0, "slow": 100} {
		m := hs.member(h, id)
		m.socket, m.position = socketdb.Socket{ID: id, Phase: socketdb.Open}, position
	}
	p := &positions{hubs: hs, cell: "a", tenure: h.tenure}
	listed := p.Hindmost()
	h.members["unheard"].position = 900
	if !slices.ContainsFunc(listed, func(id string) bool { return p.Of(id) <= 100 }) {
		t.Errorf("a trim for %v would delete what the slow socket lacks", listed)
	}
}
