package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/backup"
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func backupCommand(g *globals) *cobra.Command {
	return commandGroup("backup", "Copy a fleet's cells to a folder or a bucket, and back",
		backupCreateCommand(g), backupRestoreCommand(g), backupCancelCommand(g), backupListCommand(g), backupVerifyCommand(g))
}

// archiveFlags say how to reach a place that is in a bucket.
type archiveFlags struct{ s3 s3Flags }

func (f *archiveFlags) add(cmd *cobra.Command) *cobra.Command {
	f.s3.addService(cmd, "the place of an s3:// backup")
	return cmd
}

func (f archiveFlags) open(place string) (backup.Archive, error) {
	switch scheme, rest, inBucket := strings.Cut(place, "://"); {
	case !inBucket && place != "" && f.s3.endpoint+f.s3.gcsEndpoint == "":
		return backup.Archive{Medium: backup.Folder(place)}, nil
	case inBucket && scheme == "s3" && f.s3.endpoint != "":
		f.s3.bucket.Bucket, f.s3.bucket.Prefix = splitBucket(rest)
	case inBucket && scheme == "azure" && f.s3.endpoint == "":
		f.s3.azure = "https://" + rest
	case inBucket && scheme == "gs" && f.s3.endpoint == "":
		f.s3.gcs = place
	default:
		return backup.Archive{}, badInput("give a folder, or s3://BUCKET/PREFIX with --s3-endpoint, or gs://BUCKET/PREFIX, or azure://ACCOUNT.blob.core.windows.net/CONTAINER/PREFIX")
	}
	config, err := f.s3.config()
	if err == nil {
		config, err = config.WithProxies()
	}
	var b bucket.Bucket
	if err == nil {
		b, err = bucket.Open(config)
	}
	if err != nil {
		return backup.Archive{}, badInput("%w", err)
	}
	return backup.Archive{Medium: backup.Bucket{Bucket: b}}, nil
}

// verified opens a backup, and reads all of it.
func verified(cmd *cobra.Command, archive backup.Archive, id string) (backup.Backup, error) {
	b, err := archive.Open(cmd.Context(), id)
	if errors.Is(err, backup.ErrNone) {
		return b, badInput("%w", err)
	} else if err != nil {
		return b, err
	}
	warnOfMail(cmd, b)
	return b, showShare(cmd, "verifying", func(progress backup.Progress) error { return archive.Verify(cmd.Context(), b, progress) })
}

// showShare shows how much of some work is done.
func showShare(cmd *cobra.Command, doing string, work func(backup.Progress) error) error {
	var mu sync.Mutex
	var done float64
	progress := newProgress(cmd.ErrOrStderr())
	defer progress.close()
	return work(func(share float64) {
		mu.Lock()
		defer mu.Unlock()
		done += share
		line := fmt.Sprintf("%s: %d%%", doing, int(100*done))
		progress.screen.set(func() string { return line })
	})
}

// backupLine is what the commands print of a backup.
type backupLine struct {
	ID     string            `json:"id"`
	Fleet  string            `json:"fleet"`
	Began  time.Time         `json:"began"`
	Cells  int               `json:"cells"`
	Bytes  int64             `json:"bytes"`
	Unread map[string]string `json:"unread,omitempty"`
	// UnreadRanges is by the ranges' names.
	UnreadRanges map[string]string `json:"unreadRanges,omitempty"`
	// MailWarning is empty if a restore loses and repeats no mail.
	MailWarning string `json:"mailWarning,omitempty"`
}

// warnOfMail says what the backup lacks of it, if anything.
func warnOfMail(cmd *cobra.Command, b backup.Backup) {
	if warning := b.MailWarning(); warning != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s.\n", printable(warning))
	}
}

func lineOf(b backup.Backup) backupLine {
	ranges := map[string]string{}
	for span, cause := range b.UnreadRanges {
		ranges[span.String()] = cause
	}
	return backupLine{b.ID(), b.Fleet, b.Began, b.Cells, b.Bytes, b.Unread, ranges, b.MailWarning()}
}

func (l backupLine) String() string {
	return fmt.Sprintf("backup %s of %s has %d cells, %s", l.ID, printable(l.Fleet), l.Cells, fleet.Bytes(l.Bytes))
}

// lack is an error if some cells could not be read.
func lack(b backup.Backup) error {
	if what := b.Lack(); what != "" {
		return errors.New(what)
	}
	return nil
}

func (l backupLine) mail() string {
	if l.MailWarning != "" {
		return "partial"
	}
	return "whole"
}

func (l backupLine) unread() string {
	if len(l.UnreadRanges) == 0 {
		return fmt.Sprint(len(l.Unread))
	}
	return fmt.Sprintf("%d, and %d ranges", len(l.Unread), len(l.UnreadRanges))
}

func backupCreateCommand(g *globals) *cobra.Command {
	var place archiveFlags
	return place.add(clientCommand(g, "create FLEET DEST", "Add a backup of every cell to a folder, or to s3://BUCKET/PREFIX", func(ctx context.Context, s session, args []string) error {
		archive, err := place.open(args[1])
		if err != nil {
			return err
		}
		layout, err := admin.GetLayout.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		if layout.Loading != "" {
			return fmt.Errorf("no backup was made, since backup %s is being restored into %s, and only some of its cells may be in place", printable(layout.Loading), args[0])
		}
		var made backup.Created
		err = showShare(s.cmd, "backing up", func(progress backup.Progress) (err error) {
			made, err = archive.Create(ctx, args[0], layout, s.Transfer(args[0], layout.ID), progress)
			return err
		})
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		result := struct {
			backupLine
			ChangedCells int           `json:"changedCells"`
			NewBytes     int64         `json:"newBytes"`
			MailPaused   time.Duration `json:"mailPaused"`
		}{lineOf(made.Backup), made.ChangedCells, made.NewBytes, made.MailPaused}
		text := fmt.Sprintf("%s; %d were new or changed, and took %s", result.backupLine, made.ChangedCells, fleet.Bytes(made.NewBytes))
		if made.MailPaused > 0 {
			text += fmt.Sprintf("; mail was paused for %v", made.MailPaused.Round(time.Millisecond))
		}
		err = errors.Join(say(s, result, "%s", text), lack(made.Backup))
		if made.CutFailed() {
			return errors.Join(err, errors.New(made.MailWarning()))
		}
		warnOfMail(s.cmd, made.Backup)
		return err
	}))
}

func addBackupID(cmd *cobra.Command, id *string) *cobra.Command {
	cmd.Flags().StringVar(id, "backup", "", "the `ID` of the backup (default: the newest)")
	return cmd
}

func backupListCommand(g *globals) *cobra.Command {
	var place archiveFlags
	return place.add(&cobra.Command{Use: "list SOURCE", Short: "List the backups in a place", Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		archive, err := place.open(args[0])
		if err != nil {
			return err
		}
		ids, err := archive.IDs(cmd.Context())
		if err == nil && len(ids) == 0 { // A mistyped place must not pass for one that is in order.
			return badInput("%w there", backup.ErrNone)
		}
		lines := []backupLine{}
		for _, id := range ids {
			b, failure := archive.Open(cmd.Context(), id)
			if err = errors.Join(err, failure); failure == nil {
				lines = append(lines, lineOf(b))
			}
		}
		return errors.Join(err, report(cmd, g, lines, func(w io.Writer) {
			printTable(w, "ID\tFLEET\tCELLS\tSIZE\tUNREAD\tMAIL", lines, func(l backupLine) []any {
				return []any{l.ID, l.Fleet, l.Cells, fleet.Bytes(l.Bytes), l.unread(), l.mail()}
			})
		}))
	}})
}

func backupVerifyCommand(g *globals) *cobra.Command {
	var place archiveFlags
	var id string
	cmd := &cobra.Command{Use: "verify SOURCE", Short: "Read all of a backup, and check it", Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		archive, err := place.open(args[0])
		if err != nil {
			return err
		}
		b, err := verified(cmd, archive, id)
		if err != nil {
			return err
		}
		line := lineOf(b)
		return errors.Join(report(cmd, g, line, func(w io.Writer) { fmt.Fprintf(w, "%s, all sound\n", line) }), lack(b))
	}}
	return place.add(addBackupID(cmd, &id))
}
