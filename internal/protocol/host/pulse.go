package host

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// PulsePath is where a supervisor answers with its Vitals. It does so at once and from memory, so that the caller can time the host.
const PulsePath = "/host/pulse"

// Pulse returns the vitals of the host at addr.
func Pulse(ctx context.Context, client *rpc.Client, addr string) (Vitals, error) {
	return rpc.Call[Vitals](ctx, client, addr, PulsePath, struct{}{})
}

// Vitals say how a host's processors and disk have been doing. Each duration is a sum over the supervisor's life.
type Vitals struct {
	// Uptime is the length of that life.
	Uptime time.Duration `json:"uptime"`
	// Stalled is the time for which the supervisor should have run, and did not.
	Stalled time.Duration `json:"stalled"`
	// DiskWait is the time that its small trial writes have taken, with one that is under way.
	DiskWait time.Duration `json:"diskWait"`
	// DiskError is why the last one failed, if the disk is at fault.
	DiskError string `json:"diskError,omitempty"`
	// Cores is how many the host may use.
	Cores int `json:"cores"`
	// Sampled is the part of Uptime that the last two cover. In that time its nodes and the supervisor had Own of
	// processor time, and Taken is for how long all its cores were lost to other work, a hypervisor's too.
	Sampled time.Duration `json:"sampled"`
	Own     time.Duration `json:"own"`
	Taken   time.Duration `json:"taken"`
	// Fetched counts the bytes that it has read for warm copies.
	Fetched int64 `json:"fetched,omitempty"`
	// Refusing says that a gateway is so overloaded that it turns new connections away, and Welcoming that one is ready and does not.
	Refusing  bool `json:"refusing,omitempty"`
	Welcoming bool `json:"welcoming,omitempty"`
}

// Since returns the sums over the time since earlier vitals. They are zero if the supervisor has restarted meanwhile.
func (v Vitals) Since(earlier Vitals) Vitals {
	if earlier.Uptime == 0 || earlier.Uptime > v.Uptime {
		earlier = v
	}
	v.Uptime, v.Stalled, v.DiskWait = v.Uptime-earlier.Uptime, v.Stalled-earlier.Stalled, v.DiskWait-earlier.DiskWait
	v.Sampled, v.Own, v.Taken = v.Sampled-earlier.Sampled, v.Own-earlier.Own, v.Taken-earlier.Taken
	v.Fetched -= earlier.Fetched
	return v
}
