package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/checkout"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/twin"
)

var (
	notesV1        = rig.Notes{Version: "v1"}
	notesV2        = rig.Notes{Version: "v2"}
	failingNotes   = rig.Notes{Version: "bad", Fault: "errors"}
	blankingNotes  = rig.Notes{Version: "bad", Fault: "overwrite"}
	readOnlyNotes  = rig.Notes{Version: "bad", Fault: "writes"}
	migratingNotes = rig.Notes{Version: "v3", Migration: "ALTER TABLE notes ADD COLUMN starred INTEGER NOT NULL DEFAULT 0"}
	// backfillingNotes has migratingNotes's migration too, so it can follow either that or the first release.
	backfillingNotes = rig.Notes{Version: "v4", Migration: migratingNotes.Migration +
		"; /* next */ ALTER TABLE notes ADD COLUMN letters INTEGER; UPDATE notes SET letters = length(text)\n-- migrate:down"}
	crashingNotes = rig.Notes{Version: "bad", Fault: "crash"}
)

// Programs is a folder of builds. One that is missing is built when it is first needed.
type Programs struct {
	Dir string
	// Source is the tree to build from. The default is the one that has the working
	// directory in it, or else the copy of the library and examples in this program.
	Source string
	// agents says that the app is the agents app, and not the notes example.
	agents bool
	// typeScript says that it is the notes example's twin, whose builds are folders.
	typeScript bool
}

// BuildAll builds every program that a workload can need, for machines that cannot.
func (p Programs) BuildAll(ctx context.Context) error {
	for _, notes := range []rig.Notes{notesV1, notesV2, failingNotes, crashingNotes, blankingNotes, readOnlyNotes, migratingNotes, backfillingNotes} {
		if _, err := p.notes(ctx, notes); err != nil {
			return err
		}
	}
	p.agents = true
	for _, notes := range []rig.Notes{firstAgents, notesV1, notesV2, migratingNotes, backfillingNotes} {
		if _, err := p.notes(ctx, notes); err != nil {
			return err
		}
	}
	_, err := p.sluice(ctx)
	return err
}

func (p Programs) sluice(ctx context.Context) (string, error) {
	_, missing := os.Stat(filepath.Join(p.Dir, "sluice"))
	if _, outside := checkout.Find(); missing != nil && outside != nil && p.Source == "" {
		return os.Executable() // The source that it carries is only the library's and the examples'.
	}
	return p.find("sluice", func(source, out string) error { return rig.BuildSluice(ctx, source, out) })
}

func (p Programs) notes(ctx context.Context, n rig.Notes) (string, error) {
	if p.agents {
		return p.find("agents-"+n.Version, func(source, out string) error { return buildAgents(ctx, source, out, n) })
	}
	if p.typeScript {
		return p.find("twin-"+n.Version+n.Fault, func(source, out string) error { return twin.Write(source, out, n) })
	}
	return p.find("notes-"+n.Version+n.Fault, func(source, out string) error { return rig.BuildNotes(ctx, source, out, n) })
}

func (p Programs) find(name string, build func(source, out string) error) (string, error) {
	path, err := filepath.Abs(filepath.Join(p.Dir, name))
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if p.Source == "" {
		p.Source, _ = checkout.Find() // Outside a checkout there is none.
	}
	if p.Source == "" {
		if p.Source, err = os.MkdirTemp("", "sluice-source-"); err != nil {
			return "", err
		}
		defer os.RemoveAll(p.Source)
		if err := os.CopyFS(p.Source, sluice.Source()); err != nil {
			return "", err
		}
	}
	return path, build(p.Source, path)
}

// fresh writes to dir a copy of a build with a digest that no host has seen, as that of a real release would be.
func (p Programs) fresh(ctx context.Context, n rig.Notes, dir string) (string, error) {
	if p.typeScript {
		p.Dir = filepath.Join(dir, "release-"+rand.Text())
		return p.notes(ctx, n)
	}
	path, err := p.notes(ctx, n)
	if err != nil {
		return "", err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "release-"+filepath.Base(path))
	return path, os.WriteFile(path, fmt.Append(program, rand.Text()), 0o700)
}
