package build

import (
	"runtime/debug"
	"testing"
)

func TestTheVersionIsSluicesAndNotTheApps(t *testing.T) {
	app := debug.Module{Path: "example.com/notes", Version: "v9.0.0"}
	for _, c := range []struct {
		name string
		info debug.BuildInfo
		want string
	}{
		{"the command", debug.BuildInfo{Main: debug.Module{Path: module, Version: "v1.2.3"}}, "v1.2.3"},
		{"built without version control", debug.BuildInfo{Main: debug.Module{Path: module, Version: "(devel)"}}, ""},
		{"an app", debug.BuildInfo{Main: app, Deps: []*debug.Module{{Path: module, Version: "v1.2.3"}}}, "v1.2.3"},
		{"an app with a copy", debug.BuildInfo{Main: app, Deps: []*debug.Module{{Path: module, Version: "v0.0.0", Replace: &debug.Module{Version: "(devel)"}}}}, ""},
	} {
		if got := versionIn(&c.info); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
	if got := Of(""); got != "fa2ef7c" {
		t.Errorf("a process that states no build is shown as %q", got)
	}
}
