package bundler

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/evanw/esbuild/pkg/api"

	"sluice.dev/sluice/internal/protocol/bundle"
)

const modulesDir = "node_modules"

var packageName = regexp.MustCompile(`^(@[\w.~-]+/)?\.?[\w~-][\w.~-]*$`)

// externals are the packages that stay out of the bundle. See journal/packages-beside-the-bundle.md.
type externals struct {
	names []string

	mu sync.Mutex
	// imported has the folder in which the bundle's code has found each.
	imported map[string]string
}

// resolve leaves their imports to Node.js.
func (e *externals) resolve(build api.PluginBuild) {
	e.imported = map[string]string{}
	loadLateImports(build)
	for _, name := range e.names {
		build.OnResolve(api.OnResolveOptions{Filter: "^" + regexp.QuoteMeta(name) + "(/|$)"}, func(args api.OnResolveArgs) (api.OnResolveResult, error) {
			return resolveExternal(args), e.note(name, findPackage(args.ResolveDir, name))
		})
	}
}

func (e *externals) note(name, folder string) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if other := e.imported[name]; other != "" && folder != "" && other != folder {
		return fmt.Errorf(`the bundle's code imports %s from both %s and %s: install one version, or add the package that needs the other to "external"`, name, other, folder)
	}
	e.imported[name] = cmp.Or(folder, e.imported[name])
	return nil
}

// findPackage returns the real folder of a package as Node.js would find it from dir, or nothing.
func findPackage(dir, name string) string {
	for ; dir != "" && packageName.MatchString(name); dir = filepath.Dir(dir) {
		if folder, err := filepath.EvalSymlinks(filepath.Join(dir, modulesDir, name)); err == nil {
			return folder
		}
		if dir == filepath.Dir(dir) {
			break
		}
	}
	return ""
}

// placed is a package in the release.
type placed struct {
	// from is its real folder here, and to its path in the release.
	from, to string
	// owner is the package to which its addons count. That is another if this one only has a platform's build.
	owner *placed
	name  string
}

// needs is what matters of a shipped package's package.json.
type needs struct {
	Dependencies, OptionalDependencies, PeerDependencies map[string]any
	OS, CPU                                              any
}

// ship adds the packages and all that they depend on. Whatever the layout here, the release gets one without links, as npm's is.
func (e *externals) ship(dir string, s *shipment) error {
	tree := layout{byPath: map[string]*placed{}}
	for _, name := range slices.Sorted(slices.Values(e.names)) {
		folder := cmp.Or(e.imported[name], findPackage(dir, name))
		switch {
		case name == "sluice" || !packageName.MatchString(name):
			return fmt.Errorf(`%q cannot be in "external" in package.json: name a whole package other than sluice`, name)
		case folder == "":
			return fmt.Errorf(`%s is in "external" in package.json, but is not installed: run `+"`npm install`", name)
		}
		tree.place(&placed{to: "."}, name, folder)
	}
	builds := map[string][]bundle.Platform{}
	for i := 0; i < len(tree.all); i++ { // It grows meanwhile.
		p := tree.all[i]
		if err := cmp.Or(s.addPackage(p, builds), tree.placeNeeds(p)); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(builds)) {
		if len(builds[name]) == 0 {
			return fmt.Errorf("the package %s has no build of its addon for Linux, which hosts run: install it with `npm install --os=linux --cpu=x64 --libc=glibc` (or arm64, or musl), or on Linux", name)
		}
		s.addons = append(s.addons, bundle.Addon{Package: name, Builds: builds[name]})
	}
	return nil
}

// layout is the release's node_modules.
type layout struct {
	all    []*placed
	byPath map[string]*placed
}

// place lets user find a package: at the top if that name is free, and otherwise within user's own folder.
func (l *layout) place(user *placed, name, folder string) *placed {
	to := path.Join(modulesDir, name)
	for dir := user.to; ; dir = path.Dir(dir) {
		if found := l.byPath[path.Join(dir, modulesDir, name)]; found != nil && found.from == folder {
			return found
		} else if found != nil {
			to = path.Join(user.to, modulesDir, name)
			break
		}
		if dir == "." {
			break
		}
	}
	p := &placed{from: folder, to: to, name: name}
	l.all, l.byPath[to] = append(l.all, p), p
	return p
}

func (l *layout) placeNeeds(p *placed) error {
	const deepest = 16
	if strings.Count(p.to, modulesDir) > deepest {
		return fmt.Errorf("the versions of %s and its dependencies need each other in a circle: install one version of each", p.name)
	}
	n, err := readPackage[needs](p.from)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names := slices.Concat(slices.Collect(maps.Keys(n.Dependencies)), slices.Collect(maps.Keys(n.OptionalDependencies)), slices.Collect(maps.Keys(n.PeerDependencies)))
	for _, name := range slices.Sorted(slices.Values(names)) {
		_, optional := n.OptionalDependencies[name]
		_, required := n.Dependencies[name]
		folder := findPackage(p.from, name)
		if folder == "" {
			if required && !optional {
				return fmt.Errorf("the package %s depends on %s, which is not installed: run `npm install`", p.name, name)
			}
			continue
		}
		dependency := l.place(p, name, folder)
		if its, _ := readPackage[needs](folder); optional && (its.OS != nil || its.CPU != nil) { // An error shows in its own turn.
			dependency.owner = p
		}
	}
	return nil
}

// private has the names that a package in a workspace may have, and no published one.
var private = regexp.MustCompile(`^\.(git|sluice|npmrc|env(\..*)?)$`)

// addPackage ships a package's own files, and adds its addons to builds. It leaves out links that lead elsewhere, as node-gyp's to Python.
func (s *shipment) addPackage(p *placed, builds map[string][]bundle.Platform) error {
	return fs.WalkDir(os.DirFS(p.from), ".", func(name string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(p.from, name), path.Join(p.to, name)
		switch {
		case err != nil:
			return fmt.Errorf("the package %s: %w", p.name, err)
		case name == modulesDir || private.MatchString(entry.Name()) || entry.Type() == fs.ModeSymlink && !leadsInto(p.from, from):
			return skip(entry)
		case entry.IsDir():
			return nil
		}
		if err := s.add(from, to); err != nil || path.Ext(name) != ".node" {
			return err
		}
		owner := cmp.Or(p.owner, p).name
		known := builds[owner]
		if build, forLinux := bundle.PlatformOf(s.files[to].Data); forLinux && !slices.Contains(known, build) {
			known = append(known, build)
		}
		builds[owner] = known
		return nil
	})
}
