package role

import (
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/host"
)

// measureStrain is controller.Config.Strain for this process.
func measureStrain() (end func() slowhost.Strain) {
	began, used := time.Now(), threads.Used()
	before, _ := hostcpu.Read() // A system that does not say is never busy.
	return func() slowhost.Strain {
		after, _ := hostcpu.Read() // The same.
		cores := (threads.Used() - used).Seconds() / time.Since(began).Seconds()
		return slowhost.Strain{Own: cores / host.Capacity(threads.Cores(), proc.Quota()), Busy: after.TakenSince(before, 0) > 0}
	}
}
