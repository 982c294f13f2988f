// Package disk keeps objects durably: an index and small bodies in Pebble, and
// larger bodies in files. Nothing that it returns can be undone by a power loss.
package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// The outcomes that callers tell apart. None of them changes anything.
var (
	ErrNotFound     = errors.New("no such key")
	ErrPrecondition = errors.New("the condition does not hold")
	ErrRevoked      = errors.New("these credentials have been revoked")
	ErrQuota        = errors.New("these credentials may store no more")
	ErrDamaged      = errors.New("the object is damaged on the store's disk")
	ErrFull         = errors.New("the store's disk is full")
)

// ErrUnreadable means that no copy of a part of the index can be read. The store must be closed, and opens again after DropUnreadable.
var ErrUnreadable = errors.New("the store's index cannot be mended")

// Store is safe for concurrent use. No call may be in progress at Close, or follow it.
type Store struct {
	fs     vfs.FS
	bodies string
	db     *pebble.DB
	mender mender
	log    *slog.Logger
	// files has a token for each open body.
	files chan struct{}
	// yielding has the bytes of large uploads that are being synced.
	yielding *semaphore.Weighted

	// mirrored says that the second copy of the index is whole. It never changes.
	mirrored bool

	life uint64
	// pastLives has the last commit of each, and never changes.
	pastLives  map[uint64]uint64
	lastBodyID atomic.Uint64
	revoked    sync.Map // of prefixes
	damage     sync.Map // from a bodyID to what is wrong with it
	// free is the disk's space in bytes, as last measured.
	free atomic.Uint64

	// receiving has an *atomic.Int64 for each prefix with a quota: the bytes on their way.
	receiving sync.Map
	// usage belongs to the commit loop.
	usage usage

	changes chan *change
	durable atomic.Pointer[Summary]
	syncing atomic.Pointer[group]

	stop       context.CancelFunc
	background sync.WaitGroup
	// mending ends first, since it makes changes.
	mending sync.WaitGroup
}

// Open opens or creates the store in dir, which no other process may be using.
// Calls wait while mostFiles bodies are open.
func Open(fs vfs.FS, dir string, mostFiles int, log *slog.Logger) (*Store, error) {
	return OpenAs(rand.Uint64(), fs, dir, mostFiles, log)
}

// OpenAs is Open for a caller that has drawn the life itself.
func OpenAs(life uint64, fs vfs.FS, dir string, mostFiles int, log *slog.Logger) (*Store, error) {
	s := &Store{
		fs: fs, bodies: fs.PathJoin(dir, "bodies"), log: log, files: make(chan struct{}, mostFiles), yielding: semaphore.NewWeighted(yieldBytes),
		life: life, usage: usage{}, pastLives: map[uint64]uint64{}, changes: make(chan *change, groupChanges),
	}
	s.mender.dir, s.mender.options = dir, indexOptions(fs, log, &s.mender)
	s.mender.sound, s.mender.giveUp = context.WithCancelCause(context.Background())
	err := makeDir(fs, s.bodies)
	if err == nil {
		err = reconcile(fs, fs.PathJoin(dir, "index"), log)
	}
	if err == nil {
		s.db, err = s.openIndex(fs.PathJoin(dir, "index"))
	}
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	if err := s.load(); err != nil {
		if isCorrupt(err) {
			err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", dir, err), s.db.Close())
	}
	s.free.Store(unmeasured)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.background.Go(s.commitLoop)
	s.background.Go(func() { s.tidy(ctx) })
	s.background.Go(func() { every(ctx, spacePeriod, s.measureSpace) })
	s.mending.Go(func() { s.keepMending(ctx) })
	return s, nil
}

// Sound ends, with the cause ErrUnreadable, if the index turns out to be beyond mending.
func (s *Store) Sound() context.Context { return s.mender.sound }

// Close releases the directory.
func (s *Store) Close() error {
	s.stop()
	s.mending.Wait()
	close(s.changes)
	s.background.Wait()
	return s.db.Close()
}

func indexOptions(fs vfs.FS, log *slog.Logger, m *mender) *pebble.Options {
	// A compaction that meets damage is tried again at once, and its complaints would fill the disk.
	damaged, failed := &rate.Sometimes{Interval: time.Minute}, &rate.Sometimes{Interval: time.Minute}
	options := &pebble.Options{
		FS:                 twinning{fs},
		Logger:             indexLog{log},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          512 << 20,
		MemTableSize:       32 << 20,
		MaxOpenFiles:       indexFiles,
		// A stall would stop every node's log at once, so let reads get slower instead.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       math.MaxInt32,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			// Pebble's default is to exit. The read fails, and other objects stay available.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				m.needed.Store(true)
				damaged.Do(func() { log.Error("the store's index is damaged", "file", info.Path, "error", info.Details) })
			},
			BackgroundError: func(err error) {
				if isCorrupt(err) {
					m.needed.Store(true)
				}
				failed.Do(func() { log.Error("the upkeep of the store's index has failed", "error", err) })
			},
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Else the mender's table could replace the damaged ones only at some later flush.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.SpanPolicyFunc = endTables
	options.EnsureDefaults()
	return options
}

// indexFiles bounds the descriptors that the index holds.
const indexFiles = 500

type indexLog struct{ log *slog.Logger }

func (l indexLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l indexLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when a sync fails, after which nobody knows what is on the disk.
func (l indexLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}

// makeDir is a MkdirAll that survives a power loss.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

func syncDir(fs vfs.FS, name string) error {
	dir, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// load reads what is kept in memory, and commits the start of this life.
func (s *Store) load() error {
	if err := s.mirror(); err != nil {
		return err
	}
	var summary Summary
	err := errors.Join(
		s.scan(s.db, []byte{summarySpace}, func(_, value []byte) (err error) {
			summary, err = decodeSummary(value)
			return err
		}),
		s.scan(s.db, []byte{lifeSpace}, func(key, commit []byte) error {
			life := key[1:]
			if len(life) != 8 || len(commit) != 8 {
				return errors.New("its history is damaged")
			}
			s.pastLives[binary.BigEndian.Uint64(life)] = binary.BigEndian.Uint64(commit)
			return nil
		}),
		s.scan(s.db, []byte{revokedSpace}, func(key, _ []byte) error {
			s.revoked.Store(string(key[1:]), struct{}{})
			return nil
		}),
	)
	if err != nil {
		return err
	}
	if summary.Commit == 0 {
		// Going on would sweep these files away as garbage.
		if names, err := s.fs.List(s.bodies); err != nil || len(names) > 0 {
			return errors.Join(errors.New("it has objects' bodies, but its index is gone"), err)
		}
	}
	s.durable.Store(&summary)
	g := s.newGroup()
	defer g.batch.Close()
	return s.sync(g)
}

// Summary describes the store as of its last durable commit.
func (s *Store) Summary() Summary { return *s.durable.Load() }

// Position is that of the last durable commit.
func (s *Store) Position() wire.Position {
	return wire.Position{Life: s.life, Commit: s.durable.Load().Commit}
}

// Reached reports whether p is a part of this store's history.
func (s *Store) Reached(p wire.Position) bool {
	last, known := s.pastLives[p.Life]
	if p.Life == s.life {
		last, known = s.durable.Load().Commit, true
	}
	return known && p.Commit <= last
}

// Revoked reports whether Revoke has been called for prefix.
func (s *Store) Revoked(prefix string) bool {
	_, revoked := s.revoked.Load(prefix)
	return revoked
}
