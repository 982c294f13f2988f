package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/clock"
)

const (
	witnessFormat = 1
	witnessPrefix = wire.WitnessPrefix
	witnessPeriod = time.Second
)

// testimony is the content of a witness's file.
type testimony struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	// Count was in the witness's object before it was in this file.
	Count     uint64          `json:"count"`
	Positions []wire.Position `json:"positions"`
	// Since is WitnessConfig.Since.
	Since uint64 `json:"since,omitempty"`
}

// WitnessConfig describes a controller's witness.
type WitnessConfig struct {
	// Path is its file.
	Path string
	// Controller is the name by which a restarted store asks for it.
	Controller string
	// Since is when a person last moved the store or accepted its loss, or zero. A file from before that is void.
	Since uint64
	// Worth, unless empty, keeps a new witness from remembering anything of a store that has no key with such a prefix.
	// That may be an empty one which was started by mistake, and the right one would then be refused.
	Worth []string
}

// Witness remembers on a local disk how far the store has got, so that an empty
// or older store is noticed even after every process has been restarted. It raises
// a count in an object of its own, which works on any S3.
type Witness struct {
	client *client
	config WitnessConfig
	last   testimony
	etag   string
	// reached is last.Count, for other goroutines than Run's.
	reached atomic.Uint64
	// waiting is the store's last answer, if that said that it waits for someone.
	waiting atomic.Pointer[rejection]
	// awaited, unless empty, has prefixes of which the store must have a key before the file is first saved.
	awaited []string
	// unmarked says that the store has several processes, and that markParts is yet to succeed.
	unmarked bool
}

// OpenWitness returns ErrBehind if the store lacks what the witness's file says that it had. Call it before writing
// to the store. It waits out an outage until ctx ends, and so too a restarted store's wait for its other witnesses.
func OpenWitness(ctx context.Context, c Config, config WitnessConfig) (*Witness, error) {
	client, err := newClient(c)
	if err != nil {
		return nil, err
	}
	w := &Witness{client: client, config: config, awaited: config.Worth, unmarked: len(client.endpoints) > 1}
	w.last = testimony{Format: witnessFormat, Name: rand.Text(), Since: config.Since}
	w.markRequests(wire.NewWitnessHeader)
	if err := w.load(); err != nil {
		return nil, err
	}
	if w.unmarked && w.last.Count == 0 {
		if _, err := Insist(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, client.checkParts(ctx) }); err != nil {
			return nil, err
		}
	}
	// A full disk is met only after the store has passed. Run warns of it, and saves the file once there is room.
	if err := w.advance(ctx); err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return nil, err
	}
	return w, nil
}

// Run keeps the file up to date until ctx ends, when it does so once more and returns nil, or until
// the store is found to be behind, when it returns ErrBehind.
func (w *Witness) Run(ctx context.Context) error {
	for c := clock.System(); clock.Sleep(ctx, c, clock.Beat(c, witnessPeriod)) == nil; {
		if err := w.advance(ctx); errors.Is(err, ErrBehind) {
			return err
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("cannot record how far the store has got", "error", err)
		}
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), witnessPeriod)
	defer cancel()
	_ = w.advance(last) // The file then stays as it is, as after a crash.
	return nil
}

// Check returns ErrBehind if the store is behind at this moment, which Run may take a second to notice.
// It waits out an outage until ctx ends, and may be called beside Run.
func (w *Witness) Check(ctx context.Context) error {
	reached := w.reached.Load()
	_, err := Insist(ctx, func(ctx context.Context) (uint64, error) {
		count, _, err := w.read(ctx, reached)
		return count, err
	})
	if errors.Is(err, ErrBehind) {
		return w.behind(err)
	}
	return err
}

// StoreWaits says in the store's words for whom it is waiting, or is empty. It may be called beside Run.
func (w *Witness) StoreWaits() string {
	if r := w.waiting.Load(); r != nil {
		return r.Message
	}
	return ""
}

// read returns the count in the store and its ETag, or ErrBehind if that count is lower than reached.
func (w *Witness) read(ctx context.Context, reached uint64) (count uint64, etag string, _ error) {
	object, err := w.client.objects().Get(ctx, w.key())
	if err != nil && !errors.Is(err, ErrNotFound) {
		return 0, "", err
	}
	count, _ = strconv.ParseUint(string(object.Data), 10, 64) // zero if missing
	if count < reached {
		return 0, "", fmt.Errorf("%w: %s had reached %d, and is now at %d", ErrBehind, w.key(), reached, count)
	}
	return count, object.ETag, nil
}

func (w *Witness) key() string { return w.client.config.Prefix + witnessPrefix + w.last.Name }

func (w *Witness) load() error {
	saved, err := checked.ReadFile[testimony](w.config.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, checked.ErrDamaged):
		// Local files may be damaged, and that is no reason to stop a controller.
		slog.Warn("the record of how far the store had got is damaged: starting a new one", "file", w.config.Path)
		return nil
	case err != nil:
		return err
	}
	if saved.Format != witnessFormat {
		return fmt.Errorf("%s has format %d, and this Sluice reads format %d", w.config.Path, saved.Format, witnessFormat)
	}
	if saved.Since < w.config.Since {
		return nil
	}
	if len(saved.Positions) != len(w.client.endpoints) {
		return w.behind(fmt.Errorf("%w: its keys were spread over %d endpoints, and now there are %d", ErrBehind, len(saved.Positions), len(w.client.endpoints)))
	}
	w.last, w.awaited = saved, nil
	for i, position := range saved.Positions {
		w.client.endpoints[i].observe(position)
	}
	w.markRequests(wire.WitnessHeader)
	return nil
}

func (w *Witness) behind(cause error) error {
	return fmt.Errorf("%w (the evidence is in %s). %s", cause, w.config.Path, AcceptLoss)
}

func (w *Witness) advance(ctx context.Context) error {
	count, err := Insist(ctx, func(ctx context.Context) (uint64, error) {
		count, err := w.raise(ctx)
		r := rejectionOf(err)
		if r != nil && r.Code != wire.CodeWaiting {
			r = nil
		}
		w.waiting.Store(r)
		return count, err
	})
	if errors.Is(err, ErrBehind) {
		return w.behind(err)
	} else if err != nil || len(w.awaited) > 0 {
		return err
	}
	w.last.Count, w.last.Positions = count, nil
	w.reached.Store(count)
	for _, e := range w.client.endpoints {
		w.last.Positions = append(w.last.Positions, e.position())
	}
	if err := w.save(); err != nil {
		return err
	}
	// Only now may a store count on this witness for its next start.
	w.markRequests(wire.WitnessHeader)
	return nil
}

// witnessMark is a header of a witness's requests.
type witnessMark struct{ header, controller string }

func (w *Witness) markRequests(header string) {
	for _, e := range w.client.endpoints {
		e.witness.Store(&witnessMark{header, w.config.Controller})
	}
}

// raise swaps the next count into the store. A delayed swap cannot lower it again.
func (w *Witness) raise(ctx context.Context) (uint64, error) {
	for _, prefix := range w.awaited {
		listed, err := w.client.objects().List(ctx, w.client.config.Prefix+prefix, "")
		if err != nil {
			return 0, err
		}
		if len(listed) > 0 {
			w.awaited = nil
			break
		}
	}
	if len(w.awaited) > 0 {
		_, err := w.client.objects().List(ctx, w.key(), "") // A store that has restarted waits for some witness's call.
		return 0, err
	}
	key, count := w.key(), w.last.Count
	etag := w.etag
	w.etag = ""
	if etag == "" {
		var err error
		if count, etag, err = w.read(ctx, count); err != nil {
			return 0, err
		}
	}
	if len(w.client.endpoints) > 1 {
		// A LIST reaches every store process, and learns its position.
		if _, err := w.client.objects().List(ctx, key, ""); err != nil {
			return 0, err
		}
	}
	if w.unmarked {
		if err := w.client.markParts(ctx); err != nil {
			return 0, err
		}
		w.unmarked = false
	}
	etag, err := w.client.objects().Put(ctx, key, strconv.AppendUint(nil, count+1, 10), Condition{IfAbsent: etag == "", IfMatch: etag})
	if errors.Is(err, ErrPrecondition) || errors.Is(err, ErrNotFound) {
		return 0, fmt.Errorf("%s changed, and must be read again", key)
	}
	w.etag = etag
	return count + 1, err
}

func (w *Witness) save() error {
	if err := os.MkdirAll(filepath.Dir(w.config.Path), 0o700); err != nil {
		return err
	}
	return checked.WriteFile(w.config.Path, w.last, true)
}
