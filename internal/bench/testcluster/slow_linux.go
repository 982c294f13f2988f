package testcluster

import (
	"fmt"
	"strings"

	"sluice.dev/sluice/internal/bench/rig"
)

// Stutter stops the role and its nodes for four fifths of each second, until heal is called.
func (m *Machine) Stutter() (heal func()) {
	return rig.Stutter(m.site.t.Context(), func() []rig.Process { return append(m.Nodes(), m.Process()) })
}

// LosePackets drops some of those that come to the machine, until heal is called. It needs nft.
func (m *Machine) LosePackets(percent int) (heal func()) {
	nft := func(script string) {
		command := m.site.network.command(m, "nft", "-f", "-")
		command.Stdin = strings.NewReader(script + "\n")
		if output, err := command.CombinedOutput(); err != nil {
			m.site.check(fmt.Errorf("nft %q: %w: %s", script, err, output))
		}
	}
	m.site.Must(NotIsolated) // Otherwise the rule would be the real machine's.
	nft(fmt.Sprintf("table ip lossy { chain in { type filter hook input priority 0; iifname eth0 numgen random mod 100 < %d drop; }; }", percent))
	return func() { nft("delete table ip lossy") }
}
