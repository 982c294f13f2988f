package supervisor

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	programPath     = "/host/program"
	maxProgramBytes = 2 << 30
	// Linux caches a file in pieces as large as the writes that made it. With hugePageBytes at a time, nodes run their code from huge pages.
	hugePageBytes = 2 << 20
	// A source is given up once it has sent nothing for this long.
	peerPatience  = 2 * time.Second
	storePatience = 15 * time.Second
	storeAttempts = 4
	// orderSkew is how long a peer waits for this host to get its own order to fetch.
	orderSkew = 300 * time.Millisecond
)

var (
	validDigest     = regexp.MustCompile(`^[0-9a-f]{64}$`)
	storeBackoff    = backoff.Policy{First: 100 * time.Millisecond, Most: time.Second}
	errWrongProgram = errors.New("the bytes do not have that digest")
)

// programs caches programs. Beside each is its compressed form, which peers can
// read while it is still arriving. Neither is synced: a program is verified before use.
type programs struct {
	ctx     context.Context
	dir     string
	bucket  bucket.Bucket
	peers   *rpc.Client
	changed func()
	// hostLoad says whether a fetch is to rest, and rest does so.
	hostLoad func() hostcpu.Load
	rest     func(time.Duration)
	verified verified

	mu       sync.Mutex
	arriving map[string]*arrival
}

type arrival struct {
	done chan struct{}
	err  error
}

func newPrograms(ctx context.Context, dir string, b bucket.Bucket, peers *rpc.Client, changed func()) *programs {
	return &programs{
		ctx: ctx, dir: dir, bucket: b, peers: peers, changed: changed,
		hostLoad: new(hostcpu.Meter).Load, rest: time.Sleep, arriving: map[string]*arrival{},
	}
}

func (p *programs) path(digest string) string       { return filepath.Join(p.dir, digest) }
func (p *programs) compressed(digest string) string { return p.path(digest) + ".zst" }
func (p *programs) partial(digest string) string    { return p.path(digest) + ".part" }

func (p *programs) list() []cached {
	return slices.DeleteFunc(listDir(p.dir), func(c cached) bool { return !validDigest.MatchString(c.name) })
}

// fetch returns once a verified copy is at path(digest). It goes on if ctx ends first.
func (p *programs) fetch(ctx context.Context, digest string, sources []string) error {
	if !validDigest.MatchString(digest) {
		return refuse(http.StatusBadRequest, "%q is not a SHA-256 in hex", digest)
	}
	p.mu.Lock()
	a := p.arriving[digest]
	if a == nil {
		a = &arrival{done: make(chan struct{})}
		p.arriving[digest] = a
		go func() {
			a.err = p.obtain(digest, sources)
			p.mu.Lock()
			delete(p.arriving, digest)
			p.mu.Unlock()
			close(a.done)
		}()
	}
	p.mu.Unlock()
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *programs) isArriving(digest string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.arriving[digest] != nil
}

func (p *programs) obtain(digest string, sources []string) error {
	if p.verified.has(p.path(digest)) {
		return nil
	}
	if err := verify(p.path(digest), digest); err == nil {
		return p.makeReady(digest)
	} else if !errors.Is(err, os.ErrNotExist) {
		slog.Warn("fetching a damaged program again", "digest", digest, "err", err)
	}
	defer p.changed()
	for _, source := range sources {
		err := p.download(digest, peerPatience, func(ctx context.Context) (io.ReadCloser, error) {
			return rpc.Open(ctx, p.peers, source, programPath, digest)
		})
		if err == nil {
			return nil
		}
		slog.Info("a peer did not supply a program", "digest", digest, "peer", source, "err", err)
	}
	for attempt, c := 1, clock.System(); ; attempt++ {
		err := p.download(digest, storePatience, func(ctx context.Context) (io.ReadCloser, error) {
			return p.openStored(ctx, digest)
		})
		if err == nil {
			return nil
		}
		if attempt == storeAttempts || errors.Is(err, bucket.ErrNotFound) || clock.Sleep(p.ctx, c, storeBackoff.Jittered(attempt, c.Now())) != nil {
			return fmt.Errorf("fetch program %s from the store: %w", digest, err)
		}
	}
}

// openStored turns to a spare if a sweep's late deletion has taken the program.
func (p *programs) openStored(ctx context.Context, digest string) (io.ReadCloser, error) {
	stream, err := p.bucket.Open(ctx, cluster.ProgramKey(digest), 0, -1)
	if !errors.Is(err, bucket.ErrNotFound) {
		return stream, err
	}
	spares, listErr := p.bucket.List(ctx, cluster.SparesPrefix(digest), "")
	if listErr != nil {
		return nil, listErr
	}
	for _, spare := range spares {
		if stream, err = p.bucket.Open(ctx, spare.Key, 0, -1); !errors.Is(err, bucket.ErrNotFound) {
			break
		}
	}
	return stream, err
}

// download replaces the program's files with what open streams, or leaves none.
func (p *programs) download(digest string, patience time.Duration, open func(context.Context) (io.ReadCloser, error)) (err error) {
	if err := errors.Join(os.MkdirAll(p.dir, 0o700), p.remove(digest)); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, p.remove(digest))
		}
	}()
	ctx, cancel := context.WithCancelCause(p.ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(fmt.Errorf("nothing came for %s", patience)) })
	defer stall.Stop()
	source, err := open(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	compressed, err := os.OpenFile(p.compressed(digest), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o400)
	if err != nil {
		return err
	}
	defer compressed.Close()
	var pace fetchPace
	stream := io.TeeReader(source, io.MultiWriter(compressed, progress(func(bytes int) {
		stall.Reset(patience)
		p.rest(pace.restAfter(bytes, p.hostLoad()))
	})))
	if err := unpack(p.partial(digest), stream, digest); err != nil {
		return err
	}
	if err := os.Rename(p.partial(digest), p.path(digest)); err != nil {
		return err
	}
	return p.makeReady(digest)
}

// makeReady follows a program's verification. So a bundle's files are unpacked when it comes, and checked as often as it is.
func (p *programs) makeReady(digest string) error {
	if err := bundle.PlaceFiles(p.path(digest)); err != nil {
		return err
	}
	return p.verified.note(p.path(digest))
}

// progress is a writer that only tells how many bytes it was given.
type progress func(bytes int)

func (f progress) Write(p []byte) (int, error) {
	f(len(p))
	return len(p), nil
}

func unpack(path string, compressed io.Reader, digest string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o500)
	if err != nil {
		return err
	}
	pages := bufio.NewWriterSize(struct{ io.Writer }{file}, hugePageBytes)
	if err := errors.Join(frames.Decompress(frames.Limit(pages, maxProgramBytes), compressed), pages.Flush(), file.Close()); err != nil {
		return err
	}
	return verify(path, digest) // It is the file that will run, and not the bytes that were sent to it.
}

// verify fails unless a file has the digest.
func verify(path, digest string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := bufio.NewReaderSize(struct{ io.Reader }{file}, 256<<10).WriteTo(frames.Limit(hash, maxProgramBytes)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != digest {
		return errWrongProgram
	}
	return nil
}

func (p *programs) remove(digest string) error {
	return errors.Join(os.RemoveAll(p.path(digest)), os.RemoveAll(p.compressed(digest)), os.RemoveAll(p.partial(digest)))
}

// serve sends a peer the compressed program as it arrives. The peer verifies it.
func (p *programs) serve(ctx context.Context, digest string, w io.Writer) error {
	if !validDigest.MatchString(digest) {
		return refuse(http.StatusBadRequest, "%q is not a SHA-256 in hex", digest)
	}
	const poll = 2 * time.Millisecond
	for asked := time.Now(); ; {
		arriving := p.isArriving(digest)
		if file, err := os.Open(p.compressed(digest)); err == nil {
			defer file.Close()
			return follow(ctx, w, file, poll, func() bool { return p.isArriving(digest) })
		}
		if !arriving && time.Since(asked) > orderSkew {
			return refuse(http.StatusNotFound, "this host does not have program %s", digest)
		}
		if err := clock.Sleep(ctx, clock.System(), poll); err != nil {
			return err
		}
	}
}

// evict deletes the programs that have gone unused for longest, beyond what is kept.
func (p *programs) evict(inUse func(digest string) bool) {
	p.mu.Lock()
	unused := slices.DeleteFunc(p.list(), func(c cached) bool { return inUse(c.name) || p.arriving[c.name] != nil })
	for i, program := range unused {
		if info, err := os.Stat(p.compressed(program.name)); err == nil {
			unused[i].bytes += info.Size()
		}
		if _, err := os.Stat(bundle.FilesDir(p.path(program.name))); err == nil {
			unused[i].bytes += program.bytes // A bundle is not compressed.
		}
	}
	expired := keptPrograms.expired(unused, time.Now())
	for _, digest := range expired {
		if err := errors.Join(os.RemoveAll(bundle.FilesDir(p.path(digest))), p.remove(digest)); err != nil {
			slog.Warn("cannot delete a program", "err", err)
		}
	}
	p.mu.Unlock()
	if len(expired) > 0 {
		p.changed()
	}
}
