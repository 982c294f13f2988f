package gateway

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sluice.dev/sluice/internal/protocol/logs"
)

const (
	// mostUnwrittenBytes bounds the lines that wait for the access log's reader.
	mostUnwrittenBytes = 8 << 20
	accessLogPause     = 20 * time.Millisecond
	// lastWriteTime is how long a gateway that stops waits for that reader.
	lastWriteTime = time.Second
)

// accessLog has a line of JSON for each request. No request waits for its reader: lines that find no room are dropped, and counted.
type accessLog struct {
	format  slog.Handler
	out     io.Writer
	dropped prometheus.Counter
	// closing is closed by close, and closed once the last lines are written.
	closing, closed chan struct{}

	mu        sync.Mutex
	unwritten []byte
	lines     int
}

func openAccessLog(out io.Writer, metrics prometheus.Registerer) *accessLog {
	l := &accessLog{out: out, closing: make(chan struct{}), closed: make(chan struct{})}
	l.format = slog.NewJSONHandler(l, nil)
	l.dropped = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "sluice_gateway_access_log_dropped_total", Help: "Lines of the access log that could not be written.",
	})
	go l.run()
	return l
}

func (l *accessLog) add(x *exchange) {
	r, now := x.request, time.Now()
	var room [16]slog.Attr
	attrs := append(x.cause().AppendAttrs(room[:0]),
		slog.String("fleet", x.fleet), slog.String(logs.CellKey, x.cell), slog.String("client", r.RemoteAddr),
		slog.String("method", r.Method), slog.String("path", x.path()), slog.Int("status", x.status),
		slog.Int64("bytes", x.sent), slog.Int64("micros", now.Sub(x.began).Microseconds()),
	)
	for _, field := range [...][2]string{{"node", headerNode}, {"release", headerRelease}, {"error", headerError}} {
		if value := x.field(field[1]); value != "" {
			attrs = append(attrs, slog.String(field[0], value))
		}
	}
	record := slog.NewRecord(now, slog.LevelInfo, "request", 0)
	record.AddAttrs(attrs...)
	_ = l.format.Handle(context.Background(), record) // Write does not fail.
}

// Write takes one line from the format.
func (l *accessLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unwritten)+len(line) > mostUnwrittenBytes {
		l.dropped.Inc()
	} else {
		l.unwritten, l.lines = append(l.unwritten, line...), l.lines+1
	}
	return len(line), nil
}

func (l *accessLog) run() {
	defer close(l.closed)
	tick := time.NewTicker(accessLogPause)
	defer tick.Stop()
	var batch []byte
	for open := true; open; {
		select {
		case <-tick.C:
		case <-l.closing:
			open = false
		}
		l.mu.Lock()
		lines := l.lines
		batch, l.unwritten, l.lines = l.unwritten, batch[:0], 0
		l.mu.Unlock()
		if lines == 0 {
			continue
		}
		if _, err := l.out.Write(batch); err != nil {
			l.dropped.Add(float64(lines))
		}
	}
}

func (l *accessLog) close() {
	close(l.closing)
	select {
	case <-l.closed:
	case <-time.After(lastWriteTime):
	}
}
