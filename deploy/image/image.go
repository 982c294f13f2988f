package main

import (
	"debug/buildinfo"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
)

const (
	binDir = "/usr/local/bin"
	// user is a number, since Kubernetes can tell only from a number that it is not root. The chart has the same one.
	user = "65532:65532"
)

// assemble returns an image with three layers, of which a new version of Sluice changes only the last: the system, any Node.js, and Sluice.
func assemble(sluice, nodeJS string) (v1.Image, error) {
	sluice, err := locate(sluice)
	if err != nil {
		return nil, fmt.Errorf("--sluice: %w: `go install ./cmd/sluice` builds it", err)
	}
	if err := checkSluice(sluice); err != nil {
		return nil, fmt.Errorf("--sluice: %w", err)
	}
	system, err := systemFiles()
	if err != nil {
		return nil, err
	}
	layers := []files{system}
	add := func(name, program string) error {
		added, err := programFiles(name, program)
		layers = append(layers, added.without(layers))
		return err
	}
	if nodeJS != "" {
		if nodeJS, err = locate(nodeJS); err == nil {
			err = add("node", nodeJS)
		}
		if err != nil {
			return nil, fmt.Errorf("--nodejs: %w", err)
		}
	}
	if err := add("sluice", sluice); err != nil {
		return nil, err
	}

	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: runtime.GOARCH, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{Entrypoint: []string{binDir + "/sluice"}, User: user, Env: []string{"PATH=" + binDir}, WorkingDir: "/"},
	})
	if err != nil {
		return nil, err
	}
	for _, files := range layers {
		layer, err := files.layer()
		if err != nil {
			return nil, err
		}
		if image, err = mutate.AppendLayers(image, layer); err != nil {
			return nil, err
		}
	}
	return image, nil
}

// checkSluice fails unless a program is Sluice, and fits this machine's libraries.
func checkSluice(program string) error {
	info, err := buildinfo.ReadFile(program)
	if err != nil || info.Path != "sluice.dev/sluice/cmd/sluice" {
		return fmt.Errorf("%s is not the sluice program", program)
	}
	for _, want := range []debug.BuildSetting{{Key: "GOOS", Value: "linux"}, {Key: "GOOS", Value: runtime.GOOS}, {Key: "GOARCH", Value: runtime.GOARCH}} {
		if !slices.Contains(info.Settings, want) {
			return fmt.Errorf("%s is not built for %s: build it and the image on Linux, on the hosts' kind of processor", program, want.Value)
		}
	}
	return nil
}

func locate(program string) (string, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return "", err
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
