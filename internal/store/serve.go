package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store/disk"
)

type server struct {
	config   Config
	disk     *disk.Store
	injector injector
	counters counters
	// behind is the answer to every request, once the store is known to have lost commits.
	behind atomic.Pointer[failure]
	// worthy says that the store has had a key of Config.Worth since it started.
	worthy    atomic.Bool
	probation probation
	end       ending
	// open is read-locked by each handler, and locked for good before the disk closes.
	open sync.RWMutex
}

// Serve answers on listener until ctx ends, and then returns nil. It closes
// listener. Stopping cuts connections, which is as safe as a crash is.
func Serve(ctx context.Context, listener net.Listener, c Config) error {
	defer listener.Close()
	if err := c.validate(); err != nil {
		return err
	}
	c.Log = cmp.Or(c.Log, slog.Default())
	port := sharePort(sheddingListener{listener})
	defer port.close()
	// A life ends early if its index cannot be mended, or a person accepts a loss.
	for vouched := false; ; {
		word, err := live(ctx, port, c, vouched)
		if errors.Is(err, disk.ErrUnreadable) {
			var mended bool
			if mended, err = disk.MendBits(vfs.Default, c.Dir, c.Log); err == nil && !mended {
				word, err = awaitDrop(ctx, port, c)
			}
		}
		if err != nil || ctx.Err() != nil {
			return err
		}
		if vouched = word.Loss != 0; vouched {
			c.Log.Warn("a person has accepted this store's data as it is, and all earlier clients are refused")
			if err := (roll{Accepted: word.Loss}).write(c.Dir); err != nil {
				return err
			}
		}
	}
}

// live opens the disk and serves it. It returns the acceptance that has ended that, if one has.
func live(ctx context.Context, port *sharedPort, c Config, vouched bool) (word wire.Acceptance, _ error) {
	witnesses, err := readRoll(c.Dir)
	if err != nil {
		return word, err
	}
	objects, err := disk.OpenAs(witnesses.newLife(), vfs.Default, c.Dir, descriptorShare(), c.Log)
	if err != nil {
		return word, err
	}
	ctx, stop := context.WithCancel(ctx)
	s := &server{config: c, disk: objects, injector: injector{serving: ctx, processes: c.Processes}, counters: counters{sums: map[Series]Counts{}}}
	s.end = ending{stop: stop}
	defer context.AfterFunc(objects.Sound(), stop)()
	s.injector.set(c.Faults)
	s.findWorth()
	s.beginProbation(witnesses, vouched)
	if c.Metrics != nil {
		if err = c.Metrics.Register(s); err == nil {
			defer c.Metrics.Unregister(s)
		}
	}
	if err == nil {
		if c.OnServing != nil {
			c.OnServing(s.readiness)
		}
		err = serve(ctx, port.listener(), c, s.refusingEarlierClients(witnesses))
	}
	stop()
	s.open.Lock()
	s.injector.lateWrites.Wait()
	return s.end.word(), errors.Join(err, context.Cause(objects.Sound()), objects.Close())
}

// findWorth looks at the keys that the store has at its start. In doubt, they matter.
func (s *server) findWorth() {
	const fewKeys = 1000
	page, err := s.disk.List(disk.Query{Limit: fewKeys})
	s.worthy.Store(len(s.config.Worth) == 0 || err != nil || page.Next != "")
	for _, o := range page.Objects {
		s.noteWorth(o.Key)
	}
}

// noteWorth precedes each write of a key.
func (s *server) noteWorth(key string) {
	if !s.worthy.Load() && s.hasWorth(key) {
		s.worthy.Store(true)
	}
}

func (s *server) hasWorth(key string) bool {
	return slices.ContainsFunc(s.config.Worth, func(part string) bool { return strings.Contains(strings.TrimPrefix(key, s.config.Prefix), part) })
}

func (s *server) readiness() error {
	if s.refusal() != nil {
		return errors.New("the store has lost commits, and refuses every request")
	}
	return nil
}

func serve(ctx context.Context, listener net.Listener, c Config, handler http.Handler) error {
	web := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 1024, MaxReceiveBufferPerConnection: 4<<20 - 1},
		Protocols:         new(http.Protocols),
	}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	defer web.Close()
	defer context.AfterFunc(ctx, func() { web.Close() })()
	listener = limitConnections(listener, web, descriptorShare())
	if c.TLS != nil {
		secure := c.TLS.Clone()
		secure.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, secure)
	}
	if err := web.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
