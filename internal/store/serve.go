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
	objects, err := disk.Open(vfs.Default, c.Dir, descriptorShare(), c.Log)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	s := &server{config: c, disk: objects, injector: injector{serving: ctx, processes: c.Processes}, counters: counters{sums: map[Series]Counts{}}}
	s.injector.set(c.Faults)
	s.findWorth()
	s.beginProbation()
	if c.Metrics != nil {
		err = c.Metrics.Register(s)
	}
	if err == nil {
		if c.OnServing != nil {
			c.OnServing(s.readiness)
		}
		err = s.serve(ctx, listener)
	}
	stop()
	s.open.Lock()
	s.injector.lateWrites.Wait()
	return errors.Join(err, objects.Close())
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

func (s *server) serve(ctx context.Context, listener net.Listener) error {
	web := &http.Server{
		Handler:           s,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 1024, MaxReceiveBufferPerConnection: 4<<20 - 1},
		Protocols:         new(http.Protocols),
	}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	defer web.Close()
	defer context.AfterFunc(ctx, func() { web.Close() })()
	listener = limitConnections(listener, web, descriptorShare())
	if s.config.TLS != nil {
		secure := s.config.TLS.Clone()
		secure.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, secure)
	}
	if err := web.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
