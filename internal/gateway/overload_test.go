package gateway

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
)

func TestAnOverloadedGatewayIsUnreadyOnlyWhileOthersHaveRoom(t *testing.T) {
	roomy := host.Vitals{Welcoming: true, Cores: 2, Sampled: time.Second, Own: time.Second / 2}
	busy, unready, silent, refusing := roomy, roomy, host.Vitals{}, host.Vitals{Refusing: true}
	busy.Own, unready.Welcoming = 3*time.Second/2, false
	for name, c := range map[string]struct {
		peers []host.Vitals
		want  bool
	}{
		"alone":                     {nil, false},
		"one has room":              {[]host.Vitals{roomy, busy}, true},
		"all are overloaded":        {[]host.Vitals{refusing, refusing}, false},
		"one has room for two":      {[]host.Vitals{refusing, roomy}, false},
		"two have room for two":     {[]host.Vitals{refusing, roomy, roomy}, true},
		"none can take its clients": {[]host.Vitals{busy, unready, silent}, false},
	} {
		if got := othersHaveRoom(c.peers); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
