package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// mostFailures bounds those in a command's JSON. Standard error has them all.
const mostFailures = 1000

// bulkResult is what a command for all of a fleet's cells has come to.
type bulkResult struct {
	Fleet string `json:"fleet"`
	// Complete says that no cell was left out.
	Complete bool `json:"complete"`
	// Cells counts those for which the command has succeeded, and Had those that had had its letter or file before.
	Cells int `json:"cells"`
	Had   int `json:"had,omitempty"`
	// Forgotten counts those of Had that have since been deleted, or put back to before their files.
	Forgotten int             `json:"forgotten,omitempty"`
	Failed    int             `json:"failed"`
	Failures  []cellFailure   `json:"failures,omitempty"`
	Damaged   cellops.Damaged `json:"damaged,omitempty"`
	// Key is the letter's.
	Key string `json:"key,omitempty"`
}

type cellFailure struct {
	Cell  string `json:"cell"`
	Cause string `json:"cause"`
}

// bulkRun shows such a command's progress and failures, and counts its result.
type bulkRun struct {
	*admin.Bulk
	bulkResult
	progress progress
	visited  atomic.Int64
}

func beginBulk(ctx context.Context, s session, name string) (*bulkRun, error) {
	s.Patience = waitPatience
	bulk, err := s.Bulk(ctx, name)
	if err != nil {
		return nil, err
	}
	r := &bulkRun{Bulk: bulk, bulkResult: bulkResult{Fleet: name, Damaged: cellops.Damaged{}}, progress: newProgress(s.cmd.ErrOrStderr())}
	bulk.See = r.count
	bulk.Progress = func(p sweep.Progress) {
		if time.Since(r.progress.began) > pipePace {
			r.progress.screen.set(func() string { return fmt.Sprintf("%d%%, %d cells", int(100*p.Share), r.visited.Load()) })
		}
	}
	return r, nil
}

func (r *bulkRun) count(span keyspace.Range, page cellops.Page) error {
	r.Cells, r.Had = r.Cells+page.Done, r.Had+page.Had
	for _, cell := range page.Cells {
		if cell.Failure != "" {
			r.fail(cell.Cell, cell.Failure)
		}
	}
	for _, cell := range page.Forgotten {
		r.Forgotten++
		r.progress.screen.keep(printable(cell + ": left as it is, since it has had this file and was then deleted or restored: a new --key imports it again"))
	}
	if page.Damage != "" {
		r.Damaged[span] = page.Damage
		r.progress.screen.keep(printable(fmt.Sprintf("the cells of range %s: %s", span, page.Damage)))
	}
	r.visited.Store(int64(r.Cells + r.Had + r.Failed))
	return nil
}

func (r *bulkRun) fail(cell, cause string) {
	if r.Failed++; r.Failed <= mostFailures {
		r.Failures = append(r.Failures, cellFailure{cell, cause})
	}
	r.progress.screen.keep(printable(cell + ": " + cause))
}

// end returns an error unless the command has reached every cell. undone completes "3 cells were not".
func (r *bulkRun) end(ctx context.Context, err error, undone string) error {
	r.progress.screen.erase()
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted")
	case err != nil:
		return err
	case len(r.Damaged) > 0:
		return fmt.Errorf("%s not %s, and nor were those of %d damaged ranges", cellsWere(r.Failed), undone, len(r.Damaged))
	case r.Failed > 0:
		return fmt.Errorf("%s not %s", cellsWere(r.Failed), undone)
	}
	r.Complete = true
	return nil
}

func cellsWere(count int) string {
	if count == 1 {
		return "1 cell was"
	}
	return fmt.Sprint(count, " cells were")
}

// report prints the result of a command that writes. wayOn says how to reach the cells that it has left out.
func (r *bulkRun) report(ctx context.Context, s session, err error, done, wayOn string) error {
	err = r.end(ctx, err, done)
	if isBadInput(err) && r.Cells == 0 {
		return err
	}
	if err != nil {
		err = fmt.Errorf("%v; %s", err, wayOn) //nolint:errorlint // Some cells may have changed, so it must not count as bad input.
	}
	return cmp.Or(err, say(s, r.bulkResult, "%s: %s %s%s", r.Fleet, cellsWere(r.Cells), done, textIf(r.Had > 0, fmt.Sprintf(", and %d had been before", r.Had))))
}

// textFlag refuses what JSON would quietly change, and an empty value, such as a script's unset variable gives.
type textFlag string

func (f *textFlag) Set(text string) error {
	if *f = textFlag(text); text == "" || !utf8.ValidString(text) {
		return errors.New("want UTF-8 text that is not empty")
	}
	return nil
}

func (f *textFlag) String() string { return string(*f) }

func (*textFlag) Type() string { return "text" }

const prefixUsage = "only the cells whose names begin with this `text`"

func fleetMailCommand(g *globals) *cobra.Command {
	var prefix textFlag
	var key keyFlag
	cmd := clientCommand(g, "mail FLEET PAYLOAD", "Give one letter to the app's OnMail in every cell", func(ctx context.Context, s session, args []string) error {
		r, err := beginBulk(ctx, s, args[0])
		if err != nil {
			return err
		}
		if r.Key = string(key); key == "" {
			r.Key = rand.Text()[:12]
			s.note("If this is cut short, go on with --key %s", r.Key)
		}
		sum := sha256.Sum256(fmt.Appendf(nil, "%q %s", r.Key, args[1]))
		err = r.Mail(ctx, cellops.Circular{Batch: cellops.Batch{Prefix: string(prefix)}, Payload: []byte(args[1]), Mark: cellops.Mark(sum[:])})
		return r.report(ctx, s, err, "given the letter", fmt.Sprintf("a repeat with --key %q reaches only the cells that lack it", r.Key))
	})
	cmd.Flags().Var(&prefix, "prefix", prefixUsage)
	key.add(cmd, "and the same payload")
	return cmd
}

func fleetImportCommand(g *globals) *cobra.Command {
	var options admin.ImportOptions
	cmd := clientCommand(g, "import FLEET DIR", "Import each NAME.db of a folder as the cell NAME", func(ctx context.Context, s session, args []string) error {
		files, err := cellFilesIn(s, args[1])
		if err != nil {
			return err
		}
		r, err := beginBulk(ctx, s, args[0])
		if err != nil {
			return err
		}
		return r.report(ctx, s, r.Import(ctx, files, options), "imported", "the same command goes on where this one stopped")
	})
	cmd.Flags().BoolVar(&options.Replace, "replace", false, "overwrite cells that are not empty, unless they have had the same file")
	cmd.Flags().BoolVar(&options.Force, "force", false, "take sound files although they do not fit the app")
	cmd.Flags().Var((*keyFlag)(&options.Key), "key", "name this import, so that it is no repeat of one that had the same files under another `text`")
	return cmd
}

// cellFilesIn refuses a folder in which any NAME.db could not be sent as it is.
func cellFilesIn(s session, dir string) (files []admin.CellFile, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, badInput("%w", err)
	}
	var others []string
	for _, entry := range entries {
		cell, isDatabase := strings.CutSuffix(entry.Name(), ".db")
		if !isDatabase {
			others = append(others, entry.Name())
			continue
		}
		if err := keyspace.CheckName(cell); err != nil {
			return nil, badInput("%q: %w", entry.Name(), err)
		}
		path, _, err := wholeDatabase(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		files = append(files, admin.CellFile{Cell: cell, Path: path})
	}
	if len(files) == 0 {
		return nil, badInput("%s has no file named NAME.db", dir)
	}
	if len(others) > 0 {
		s.note("Left out, since their names do not end in .db: %d, such as %s", len(others), others[0])
	}
	return files, nil
}
