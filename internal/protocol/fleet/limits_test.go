package fleet

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/testkit"
)

func TestGatewaysKeepALowerLimitOnBodiesOnlyOnceItsReleaseHasSettled(t *testing.T) {
	usual := DefaultLimits().Body
	lowered := testkit.Must(serving(t).Apply(mustParse(t, smallest+"limits: {body: 64KiB}"), "id", noon))
	for name, c := range map[string]struct {
		Fleet
		want Bytes
	}{"rolling": {lowered, usual}, "on trial": {reach(lowered), usual}, "settled": {complete(lowered), 64 << 10}} {
		if got := c.GatewayLimits().Body; got != c.want {
			t.Errorf("%s: gateways take %s, want %s", name, got, c.want)
		}
	}
}

func TestGatewaysWaitForTheLongestHandlerOfAnyReleaseThatHasCells(t *testing.T) {
	usual := DefaultLimits().Handler
	lowered := testkit.Must(serving(t).Apply(mustParse(t, smallest+"limits: {handler: 1s}"), "id", noon))
	if rolling, settled := lowered.GatewayLimits().Handler, complete(lowered).GatewayLimits().Handler; rolling != usual || settled == usual {
		t.Errorf("gateways wait for %v during the rollout, and for %v after it", rolling, settled)
	}
}

func TestWhichLimitsSqueezeANode(t *testing.T) {
	for change, want := range map[[2]Limits]bool{
		{{Memory: 2}, {Memory: 1}}: true, {{Memory: 1}, {Memory: 2}}: false,
		{{}, {Cores: 8}}: true, {{Cores: 8}, {}}: false, {{Cores: 8}, {Cores: 4}}: true, {{Cores: 4}, {Cores: 4}}: false,
	} {
		if got := change[1].Squeezes(change[0]); got != want {
			t.Errorf("from %+v to %+v: %t", change[0], change[1], got)
		}
	}
}

func TestWhichLimitsAreLowered(t *testing.T) {
	for change, want := range map[[2]Limits]evidence.Limits{
		{{}, {Storage: 1}}: evidence.Storage, {{Storage: 2}, {Storage: 1}}: evidence.Storage, {{Storage: 1}, {}}: 0, {{Storage: 1}, {Storage: 2}}: 0,
		{{Storage: 1, Body: 1, Sockets: 1}, {Storage: 1, Body: 1, Sockets: 1}}: 0,
		{{Storage: 1, Body: 2, Sockets: 2}, {Storage: 1, Body: 1, Sockets: 1}}: evidence.Body | evidence.Sockets,
	} {
		if got := change[1].Lowered(change[0]); got != want {
			t.Errorf("from %+v to %+v: %b", change[0], change[1], got)
		}
	}
}
