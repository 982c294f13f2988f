package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/program"
)

// readInput reads a file, or standard input for "-".
func readInput(cmd *cobra.Command, path string, limit fleet.Bytes) ([]byte, error) {
	input := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, badInput("%w", err)
		}
		defer file.Close()
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, int64(limit)+1))
	if err != nil {
		return nil, badInput("%w", err)
	}
	if len(data) > int(limit) {
		return nil, badInput("%s is larger than %s", path, limit)
	}
	return data, nil
}

// shipping is the flags of a command that takes a PROGRAM.
type shipping struct{ ldflags, message, from, assetsDir string }

func (p *shipping) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.ldflags, "ldflags", "", "linker `flags`, if PROGRAM is a Go package")
	cmd.Flags().StringVar(&p.assetsDir, "assets", "", "the `folder` of static files, in place of the fleet file's assets.dir")
	cmd.Flags().StringVarP(&p.message, "message", "m", "", "what the history says of the release (default: the program's package and commit)")
}

// shipped is a program that has been uploaded. Its digest and source are those of program.Program.
type shipped struct {
	digest, source, cause string
	// assets is the digest of the archive that goes with it, if any.
	assets string
	// provenance is set for a program of another fleet.
	provenance fleet.Provenance
}

// load bundles a folder that has a package.json, and leaves anything else to Go.
func (p *shipping) load(ctx context.Context, s session, source string) (program.Program, error) {
	switch {
	case slices.Contains([]string{".ts", ".js", ".mjs"}, filepath.Ext(source)) && !bundler.IsApp(source):
		return program.Program{}, fmt.Errorf("name the folder that has the app's package.json, and not %s", source)
	case !bundler.IsApp(source):
		return program.Load(ctx, source, p.ldflags)
	case p.ldflags != "":
		return program.Program{}, fmt.Errorf("%s is no Go package, so linker flags cannot apply", source)
	}
	built, err := bundler.Build(source)
	if err != nil {
		return program.Program{}, err
	}
	for _, warning := range built.Warnings {
		s.note("warning: %s", warning)
	}
	return program.OfBundle(built.Bundle, built.Label)
}

// ship checks a program and uploads it, with the assets that its fleet wants.
func (p *shipping) ship(ctx context.Context, s session, source string, wanted fleet.Assets) (shipped, error) {
	app, err := p.load(ctx, s, source)
	if err != nil {
		return shipped{}, badInput("%w", err)
	}
	defer app.Close()
	assets, err := p.shipAssets(ctx, s, source, wanted)
	if err != nil {
		return shipped{}, err
	}
	if app.Source == app.Digest { // No commit says that the files are the same, so a key must tell them apart.
		app.Source += assets
	}
	return shipped{digest: app.Digest, source: app.Source, assets: assets, cause: cmp.Or(p.message, "deploy of "+app.Label)}, s.Upload(ctx, app)
}

// noteOtherBuild says so if a key has made the receipt's release from an earlier build.
func (p shipped) noteOtherBuild(s session, receipt admin.Receipt) {
	if receipt.Program != "" && receipt.Program != p.digest {
		s.note("This key has already made release %d, from another build of the same commit. This build is not deployed.", receipt.Release)
	}
}

func deployCommand(g *globals) *cobra.Command {
	var (
		w      waiting
		ship   shipping
		o      ordering
		wanted admin.Program
		dry    bool
		key    keyFlag
		files  envFiles
	)
	cmd := clientCommand(g, "deploy FLEET PROGRAM", "Make the next release from an executable, a Go package or a folder with a package.json", func(ctx context.Context, s session, args []string) error {
		began := time.Now()
		if err := wanted.Check(); err != nil {
			return badInput("%w", err)
		}
		// A wrong name is found out before the build and the upload.
		described, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		order := o.stated(described.ID)
		if isNotFound(err) {
			return fmt.Errorf("%w: `sluice apply` creates one from its fleet file", err)
		} else if err != nil {
			return err
		}
		if wanted.Alongside, err = files.read(s.cmd); err != nil {
			return err
		}
		app, err := ship.shipOrCopy(ctx, s, args[1:], described.Assets)
		if err != nil {
			return err
		}
		wanted.Digest, wanted.Assets, wanted.Cause = app.digest, app.assets, app.cause
		wanted.Commit, wanted.Link = cmp.Or(wanted.Commit, app.provenance.Commit), cmp.Or(wanted.Link, app.provenance.Link)
		change := admin.NewChange(args[0], wanted).Under(order)
		if dry {
			return dryRun(ctx, s, change, time.Duration(w.timeout))
		}
		change.Join, change.Upload = true, time.Since(began)
		content := []any{app.source, wanted.Options}
		for _, route := range order.Accept {
			content = append(content, route)
		}
		if len(order.AcceptPaths) > 0 {
			content = append(content, order.AcceptPaths)
		}
		if wanted.Queue {
			content = append(content, map[string]bool{"queue": true})
		}
		if wanted.AcceptReport != "" {
			content = append(content, map[string]string{"report": wanted.AcceptReport})
		}
		content = append(content, s.keyContent(wanted.Alongside)...)
		receipt, err := admin.Deploy.Call(ctx, s.Client, change.Keyed(string(key), content...))
		if err != nil {
			return err
		}
		if receipt.Queued != "" {
			return w.followQueued(ctx, s, receipt)
		}
		app.noteOtherBuild(s, receipt)
		return w.followProgram(ctx, s, receipt)
	})
	cmd.Flags().BoolVar(&wanted.ReplaceHosts, "replace-hosts", false, "move every cell to another host")
	cmd.Flags().BoolVar(&wanted.Queue, "queue", false, "wait for the rollout under way in place of superseding it; the newest deploy that waits goes next")
	cmd.Flags().Bool("upgrade", false, "")
	_ = cmd.Flags().MarkDeprecated("upgrade", "no deploy needs it any more") // It fails only for a flag that does not exist.
	cmd.Flags().BoolVar(&wanted.RollbackOnFailure, "rollback-on-failure", false, "roll back if the release is judged bad")
	cmd.Flags().BoolVar(&dry, "dry-run", false, "only rehearse the program, and exit 1 if it would be judged bad or wait for a difference")
	cmd.Flags().BoolVar(&wanted.Urgent, "urgent", false, "skip the stages, and only report differences; it is still rehearsed, watched at the canary and judged")
	cmd.Flags().Var((*reportFlag)(&wanted.AcceptReport), "accept-report", "accept the differences that the report with this `id` showed, and no others")
	cmd.Flags().StringVar(&wanted.Commit, "commit", "", "the `SHA` that the program was built from, for the history, events and notifications")
	cmd.Flags().StringVar(&wanted.Link, "link", "", "the `URL` of a page about the release, such as its pull request")
	key.add(cmd, "for the same commit")
	files.addFlags(cmd)
	ship.addFlags(cmd)
	ship.addFrom(cmd)
	return w.addFlags(o.addForce(o.addFlags(cmd)), rolledOut)
}
