// Package build names the version of Sluice that a process was built with.
package build

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"

	"sluice.dev/sluice/internal/base/rpc"
)

const module = "sluice.dev/sluice"

// Name is Sluice's version in this process, which may be an app. If Go has recorded none, as for an app's own copy of the library, it names the protocol.
var Name = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(versionIn(info), fmt.Sprint("protocol-", rpc.Protocol))
})

func versionIn(info *debug.BuildInfo) string {
	if info == nil {
		return ""
	}
	for _, m := range append([]*debug.Module{&info.Main}, info.Deps...) {
		if used := cmp.Or(m.Replace, m); m.Path == module && used.Version != "(devel)" {
			return used.Version
		}
	}
	return ""
}

// Of names the build of another process from what it has stated. Only one build that can run beside this one states none.
// A preview's node may state anything, so the name is cut short.
func Of(stated string) string { return fmt.Sprintf("%.64s", cmp.Or(stated, "fa2ef7c")) }
