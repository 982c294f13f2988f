package slowhost

import "time"

// GatewayJudge is a Judge of gateways. Hosts count among their peers, since a cluster may have only one.
type GatewayJudge struct {
	// Slow has the sign of each gateway that is slow now, by its name. It is never changed.
	// Overloaded has the same for each other gateway that is as slow, where its own load may be the cause.
	Slow, Overloaded map[string]string

	// strict excuses no gateway for its load.
	judge, strict Judge
}

// gatewayMark keeps a gateway apart from a host of the same name.
const gatewayMark = "gateway/"

// Next is Judge.Next.
func (j GatewayJudge) Next(now time.Duration, gateways, hosts []Reading) GatewayJudge {
	all := append([]Reading(nil), hosts...)
	for _, r := range gateways {
		// A gateway may stand far from the hosts on purpose, so only the spread of its answers counts.
		if r.Name = gatewayMark + r.Name; r.Least > 0 {
			r.Least, r.Worst = 1, r.Worst-min(r.Least, farGateway)+1
		}
		all = append(all, r)
	}
	next := GatewayJudge{Slow: map[string]string{}, Overloaded: map[string]string{}, judge: j.judge.Next(now, all)}
	for i := range gateways {
		all[len(hosts)+i].loadCounts = true
	}
	next.strict = j.strict.Next(now, all)
	for _, r := range gateways {
		if r.heard() && r.Vitals.Refusing {
			next.Slow[r.Name] = "it is overloaded, and refuses some new connections"
		} else if v := next.judge.Of(gatewayMark + r.Name); v.Ailing() {
			next.Slow[r.Name] = v.Sign
		} else if v := next.strict.Of(gatewayMark + r.Name); v.Ailing() {
			next.Overloaded[r.Name] = v.Sign
		}
	}
	return next
}

// farGateway is the longest round trip that distance is taken to explain.
const farGateway = 100 * ms

// Suspects is Judge.Suspects.
func (j GatewayJudge) Suspects(name string) bool {
	return j.judge.Suspects(gatewayMark+name) || j.strict.Suspects(gatewayMark+name)
}
