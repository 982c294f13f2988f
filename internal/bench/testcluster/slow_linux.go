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

// Contend has machines lose time until heal is called, as rig.Contend says. The first of them is starved.
func (s *Site) Contend(machines ...*Machine) (heal func()) {
	return rig.Contend(s.t.Context(), func() (all []rig.Machine) {
		for i, m := range machines {
			all = append(all, rig.Machine{Name: m.Name, Loses: rig.Loss(m.Name, i == 0), Processes: append(m.Nodes(), m.Process())})
		}
		return all
	})
}

// LosePackets drops some of those that come to the machine, until heal is called. It needs nft.
func (m *Machine) LosePackets(percent int) (heal func()) { return m.drop("iifname eth0", percent) }

// LosePacketsEachWay also drops some of those that other machines get from this one.
func (m *Machine) LosePacketsEachWay(percent int) (heal func()) {
	heals := []func(){m.LosePackets(percent)}
	for _, other := range m.site.Machines {
		if other != m {
			heals = append(heals, other.drop(fmt.Sprint("ip saddr ", m.IP), percent))
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func (m *Machine) drop(which string, percent int) (heal func()) {
	nft := func(script string) {
		command := m.site.network.command(m, "nft", "-f", "-")
		command.Stdin = strings.NewReader(script + "\n")
		if output, err := command.CombinedOutput(); err != nil {
			m.site.check(fmt.Errorf("nft %q: %w: %s", script, err, output))
		}
	}
	m.site.Must(NotIsolated) // Otherwise the rule would be the real machine's.
	nft(fmt.Sprintf("table ip lossy { chain in { type filter hook input priority 0; %s numgen random mod 100 < %d drop; }; }", which, percent))
	return func() { nft("delete table ip lossy") }
}
