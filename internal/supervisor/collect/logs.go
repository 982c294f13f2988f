package collect

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/logs"
)

const (
	// A node's log is forwarded at up to batchBytes for each forwardPause, so that one node cannot swamp the collector.
	batchBytes   = 1 << 20
	forwardPause = 200 * time.Millisecond
)

// Forwarder copies nodes' logs to one output. After a restart of the supervisor it goes on where it stopped, and may repeat one batch.
type Forwarder struct {
	Out io.Writer
	// Format returns a handler that writes to w.
	Format func(w io.Writer) slog.Handler
	// Mask returns what hides the secrets of a node's fleet.
	Mask func(context.Context, Node) (*evidence.Masker, error)

	writing sync.Mutex
}

// Follow returns once the node has exited and all its lines are forwarded, or ctx has ended.
func (f *Forwarder) Follow(ctx context.Context, n Node) {
	if err := f.follow(ctx, n); err != nil && ctx.Err() == nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("cannot forward a node's log", "node", n.Name, "err", err)
	}
}

func (f *Forwarder) follow(ctx context.Context, n Node) error {
	mask, err := f.Mask(ctx, n)
	if err != nil {
		return err
	}
	file, err := os.Open(n.Log)
	if err != nil {
		return err
	}
	defer file.Close()
	mark, _ := checked.ReadFile[bookmark](n.Bookmark) // Without one, the log is forwarded from its start.
	failing := false
	for running := true; ctx.Err() == nil; running = n.rest(ctx, forwardPause) {
		lines, next, err := mark.read(file, !running)
		if err != nil || next == mark && !running {
			return err
		}
		if next == mark {
			continue
		}
		skipped := max(next.Offset-mark.Offset-int64(len(lines)), 0)
		if err := f.write(ctx, n, mask, string(lines), skipped); err != nil && !running {
			return err
		} else if err != nil { // The output's reader may be restarting, or its disk full for now.
			if !failing {
				slog.Warn("cannot forward a node's log for now", "node", n.Name, "err", err)
			}
			failing = true
			continue
		}
		mark, failing = next, false
		_ = checked.WriteFile(n.Bookmark, mark, false) // On a full disk, lines are repeated after a restart.
	}
	return nil
}

// bookmark is how far a log has been read.
type bookmark struct {
	Offset int64 `json:"offset"`
	// MidLine says that the rest of a line is to be skipped. Half a line may have half a secret, which could not be masked.
	MidLine bool `json:"midLine,omitempty"`
}

// read returns the next whole lines. It skips what the host no longer keeps, and any line that is longer than a batch.
func (b bookmark) read(file *os.File, complete bool) (lines []byte, next bookmark, _ error) {
	info, err := file.Stat()
	if err != nil {
		return nil, b, err
	}
	size := info.Size()
	if oldest := max(size-logs.KeptBytes, 0); b.Offset < oldest || b.Offset > size {
		b = bookmark{Offset: oldest, MidLine: true}
	}
	batch := make([]byte, min(size-b.Offset, batchBytes))
	count, err := file.ReadAt(batch, b.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, b, err
	}
	batch = batch[:count]
	end := bytes.LastIndexByte(batch, '\n') + 1
	switch {
	case complete && b.Offset+int64(count) == size:
		end = count
	case end == 0 && count == batchBytes:
		return nil, bookmark{Offset: b.Offset + batchBytes, MidLine: true}, nil
	}
	if end == 0 {
		return nil, b, nil
	}
	lines = batch[:end]
	if b.MidLine {
		_, lines, _ = bytes.Cut(lines, []byte("\n"))
	}
	return lines, bookmark{Offset: b.Offset + int64(end)}, nil
}

// write gives each line the fields fleet and node, which no app can forge.
func (f *Forwarder) write(ctx context.Context, n Node, mask *evidence.Masker, lines string, skippedBytes int64) error {
	var batch bytes.Buffer
	format := f.Format(&batch).WithAttrs([]slog.Attr{slog.String("fleet", n.Fleet), slog.String("node", n.Name)})
	if skippedBytes > 0 {
		slog.New(format).Warn("a part of the node's log was not forwarded", "bytes", skippedBytes)
	}
	for text := range strings.Lines(mask.Replace(lines)) {
		if err := format.Handle(ctx, n.recordOf(strings.TrimRight(text, " \r\n"), mask)); err != nil {
			return err
		}
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	_, err := batch.WriteTo(f.Out)
	return err
}

var ownKeys = []string{"fleet", "node", slog.TimeKey, slog.LevelKey, slog.MessageKey}

func (n Node) recordOf(text string, mask *evidence.Masker) slog.Record {
	line := logs.Parse(text).Masked(mask)
	if line.Time.IsZero() {
		return slog.NewRecord(time.Now(), slog.LevelInfo, text, 0)
	}
	record := slog.NewRecord(line.Time, line.Level, line.Message, 0)
	for _, field := range line.Fields {
		if field.Equal(slog.String("fleet", n.Fleet)) || field.Equal(slog.String("node", n.Name)) {
			continue
		}
		if slices.Contains(ownKeys, field.Key) {
			field.Key = "exported_" + field.Key
		}
		record.AddAttrs(field)
	}
	return record
}
