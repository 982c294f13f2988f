package slowhost

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
)

func TestALoneGatewayIsComparedWithTheHosts(t *testing.T) {
	sound := func(*Reading) {}
	reading := func(name string, f fault) Reading {
		r := Reading{Name: name, Least: ms, Worst: 2 * ms, Vitals: host.Vitals{Uptime: Round, Sampled: Round, Cores: 8}}
		f(&r)
		return r
	}
	for name, c := range map[string]struct {
		gateway, hosts fault
		want           string
	}{
		"that loses packets": {lossy, sound, "answers take up to 204ms"},
		"that refuses":       {func(r *Reading) { loaded(r); r.Vitals.Refusing = true }, sound, "it is overloaded, and refuses some new connections"},
		"that is far away":   {delayed, sound, ""},
		"that is silent":     {silent, sound, ""},
		"under its own load": {both(lossy, loaded), sound, ""},
		"with a slow leader": {lossy, lossy, ""},
		"beside a sick host": {sound, failing, ""},
	} {
		var j GatewayJudge
		for round := range shortRun {
			j = j.Next(time.Duration(round+1)*Round, []Reading{reading("a", c.gateway)}, []Reading{reading("a", c.hosts), reading("b", c.hosts)})
		}
		if j.Slow["a"] != c.want {
			t.Errorf("a gateway %s has the sign %q, want %q", name, j.Slow["a"], c.want)
		}
	}
}

func TestAGatewayThatIsSlowFromItsOwnLoadIsNamedAsOverloaded(t *testing.T) {
	sound := func(name string) Reading {
		return Reading{Name: name, Least: ms, Worst: 2 * ms, Vitals: host.Vitals{Uptime: Round, Sampled: Round, Cores: 8}}
	}
	slow, busy := sound("slow"), sound("busy")
	loaded(&busy)
	lossy(&slow)
	loaded(&slow)
	var j GatewayJudge
	for now := Round; now <= time.Minute; now += Round {
		j = j.Next(now, []Reading{slow, busy}, []Reading{sound("h0"), sound("h1")})
	}
	if len(j.Slow) > 0 || len(j.Overloaded) != 1 || j.Overloaded["slow"] == "" {
		t.Errorf("after a minute, %v are slow and %v overloaded", j.Slow, j.Overloaded)
	}
}
