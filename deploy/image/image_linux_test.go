package main

import (
	"io"
	"log"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func run(args ...string) error {
	cmd := command()
	cmd.SetArgs(args)
	cmd.SetErr(io.Discard)
	return cmd.Execute()
}

// test/kubernetes runs the image.
func TestAPushedImageIsValidAndTheSameAsASavedOne(t *testing.T) {
	sluice, saved := testcluster.Sluice(t), filepath.Join(t.TempDir(), "image.tar")
	for _, variable := range []string{"HOME", "DOCKER_CONFIG", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"} {
		t.Setenv(variable, t.TempDir()) // No saved login is read.
	}
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	tag := server.Listener.Addr().String() + "/sluice:test"
	testkit.Must(0, run("--sluice", sluice, "--tag", tag, "--push"))
	testkit.Must(0, run("--sluice", sluice, "--out", saved))

	pushed := testkit.Must(remote.Image(testkit.Must(name.NewTag(tag))))
	if err := validate.Image(pushed); err != nil {
		t.Error(err)
	}
	if a, b := testkit.Must(pushed.ConfigName()), testkit.Must(testkit.Must(tarball.ImageFromPath(saved, nil)).ConfigName()); a != b {
		t.Errorf("two builds made %s and %s", a, b)
	}
}

func TestBadInputIsNamed(t *testing.T) {
	sluice, out := testcluster.Sluice(t), filepath.Join(t.TempDir(), "image.tar")
	for want, args := range map[string][]string{
		"either --push or --out":    {"--sluice", sluice},
		"--tag sluice:1":            {"--sluice", "./absent", "--push", "--tag", "sluice:1"},
		"go install":                {"--sluice", "./absent", "--out", out},
		"is not the sluice program": {"--sluice", "sh", "--out", out},
		"--nodejs":                  {"--sluice", sluice, "--nodejs", "./absent", "--out", out},
		"is not a Linux executable": {"--sluice", sluice, "--nodejs", "../release.sh", "--out", out},
	} {
		if err := run(args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", args, err, want)
		}
	}
}
