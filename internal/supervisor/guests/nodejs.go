package guests

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/Masterminds/semver/v3"

	"sluice.dev/sluice/internal/protocol/bundle"
)

const (
	// oldestNodeJS is the first major version that Sluice's package runs on.
	oldestNodeJS    = 20
	versionPatience = 10 * time.Second
	// platformScript prints a bundle.Platform.
	platformScript = `const glibc = process.report.getReport().header.glibcVersionRuntime;
JSON.stringify({ cpu: process.arch, libc: glibc ? "glibc" : "musl", glibc, abi: Number(process.versions.modules) })`
)

// findNodeJS returns the first on a search path whose version the bundle takes, and which can load its addons.
func findNodeJS(manifest bundle.Manifest, searchPath string) (string, error) {
	wanted, err := manifest.Versions()
	if err != nil {
		return "", err
	}
	var others []string
	var unfit error
	for _, dir := range filepath.SplitList(searchPath) {
		path, err := filepath.EvalSymlinks(filepath.Join(dir, "node"))
		if err != nil || !filepath.IsAbs(dir) {
			continue
		}
		version, err := versionOf(path)
		if err == nil && version.Major() >= oldestNodeJS && wanted.Check(version) {
			if unfit = checkAddons(path, manifest.Addons); unfit == nil {
				return path, nil
			}
			continue
		}
		other := fmt.Sprint(version)
		if err != nil {
			other = fmt.Sprintf("%s, which does not run (%v)", path, err)
		} else if version.Major() < oldestNodeJS {
			other += fmt.Sprintf(" (Sluice needs %d or later)", oldestNodeJS)
		}
		if !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	if unfit != nil {
		return "", unfit
	}
	has := "no program called node"
	if len(others) > 0 {
		has = "only " + strings.Join(others, " and ")
	}
	return "", fmt.Errorf("the release needs Node.js %.60s, and the PATH of the host's supervisor has %s", manifest.NodeJS, has)
}

func checkAddons(nodeJS string, addons []bundle.Addon) error {
	if len(addons) == 0 {
		return nil
	}
	var host bundle.Platform
	said, err := ask(nodeJS, "--print", platformScript)
	if err == nil {
		err = json.Unmarshal(said, &host)
	}
	if err != nil {
		return fmt.Errorf("%s does not say which addons it can load: %w", nodeJS, err)
	}
	for _, addon := range addons {
		if err := addon.Check(host); err != nil {
			return err
		}
	}
	return nil
}

func ask(nodeJS string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), versionPatience)
	defer cancel()
	cmd := exec.CommandContext(ctx, nodeJS, args...)
	cmd.Env = []string{}
	return cmd.Output()
}

func versionOf(nodeJS string) (*semver.Version, error) {
	said, err := ask(nodeJS, "--version")
	if err != nil {
		return nil, err
	}
	return semver.NewVersion(strings.TrimSpace(string(said)))
}
