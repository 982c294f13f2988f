package fleet

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/paths"
)

// This file has the routes and the assets of releases, and which of them gateways go by. docs/front-door.md gives the rules to users.

// Assets says which static files a deploy takes along. They become the Config.Assets of its release.
type Assets struct {
	Dir string `json:"dir" yaml:"dir"`
	// Fallback is the file for a page that is neither a file nor a cell's.
	Fallback string `json:"fallback,omitempty" yaml:"fallback"`
}

// cleaned takes the usual spellings, such as ./public/ for the folder and /index.html for the fallback.
func (a Assets) cleaned() Assets {
	if a.Dir != "" {
		a.Dir = path.Clean(a.Dir)
	}
	if a.Fallback != "" {
		a.Fallback = path.Clean(strings.TrimPrefix(a.Fallback, "/"))
	}
	return a
}

// frontDoorProblem is like problem. Dir may not leave the app's folder, or whoever applies a file could read a deployer's disk.
func (f File) frontDoorProblem() (key, want string) {
	isInside := func(name string) bool { return fs.ValidPath(name) && name != "." }
	switch {
	case f.Assets != Assets{} && !isInside(f.Assets.Dir):
		return "assets.dir", "want a folder inside the app's, such as public or web/dist: not the app's own, whose source would be public, and no path that begins with / or .."
	case f.Assets.Fallback != "" && !isInside(f.Assets.Fallback):
		return "assets.fallback", "want a file inside that folder, such as index.html"
	case len(f.Routes) > paths.MostRoutes:
		return "routes", fmt.Sprintf("want at most %d", paths.MostRoutes)
	}
	for i, route := range f.Routes {
		if key, want := route.Problem(); want != "" {
			return fmt.Sprintf("routes[%d].%s", i, key), want
		}
	}
	return "", ""
}

// WithAssets returns the fleet with the assets that its next release will have. The caller must make that release.
func (f Fleet) WithAssets(digest string) (Fleet, error) {
	if digest == "" && f.Spec.Assets.Dir != "" {
		return f, invalid("the fleet file of %s names assets, and this deploy brings none", f.Name)
	}
	f.Config.Assets = digest
	return f, nil
}

// FrontDoor is what gateways go by, in a fleet that has routes or assets.
type FrontDoor struct {
	Routing
	// Assets are those of the release that has the routes. So no page comes before the cells that it will call.
	Assets string `json:"assets,omitempty"`
	// OtherAssets are those that pages may still name, or already do. No page is served from them.
	OtherAssets []string `json:"otherAssets,omitempty"`
}

// mostOtherAssets bounds a gateway's memory for one fleet.
const mostOtherAssets = 3

// FrontDoor is nil if no release in the history has routes, and there are no files.
func (f Fleet) FrontDoor() *FrontDoor {
	live := f.inFront()
	door := FrontDoor{Routing: f.Routing(), Assets: live.Config.Assets}
	keep := func(r Release) {
		if a := r.Config.Assets; a != "" && a != door.Assets && !slices.Contains(door.OtherAssets, a) && len(door.OtherAssets) < mostOtherAssets {
			door.OtherAssets = append(door.OtherAssets, a)
		}
	}
	// A change of settings does not displace the last deploy's files.
	last, _ := f.lastRelease(func(r Release) bool {
		return r.Number < live.Number && f.hasBeenLive(r) && (r.Digest != live.Digest || r.Config.Assets != door.Assets)
	})
	keep(last)
	for _, r := range slices.Backward(f.Releases) {
		if r.Number <= live.Number && !f.Progress.Keeps(r.Number) {
			continue
		}
		// A release that waits for its first step has shown nobody anything.
		if rollout := f.Progress.Rollout; r.Number < live.Number || rollout.Release == r.Number && rollout.Steps > 0 || f.Progress.State(r.Number).Passed > 0 {
			keep(r)
		}
	}
	if !door.Leased && len(door.Assets)+len(door.OtherAssets) == 0 {
		return nil
	}
	return &door
}
