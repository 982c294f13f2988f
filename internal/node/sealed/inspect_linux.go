package sealed

import (
	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/protocol/launch"
)

// Many systems let a debugger attach only to its own children, unless the process says otherwise.
func init() {
	if launch.Inspected() {
		_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0) // It fails where there is no such rule.
	}
}
