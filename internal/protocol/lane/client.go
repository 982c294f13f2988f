package lane

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/rpc"
)

type remote struct {
	client *rpc.Client
	addr   string
}

// Dial returns the relay that listens on addr.
func Dial(client *rpc.Client, addr string) Relay { return remote{client, addr} }

func (r remote) Join(ctx context.Context) (Ride, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.addr+joinPath, nil)
	if err != nil {
		return Ride{}, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgrade}}
	response, err := r.client.Do(request)
	if err != nil {
		return Ride{}, err
	}
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	id := response.Header.Get(laneHeader)
	if !upgraded || !ValidID(id) {
		_ = response.Body.Close() // Nothing was written to it.
		return Ride{}, fmt.Errorf("the relay at %s answered %s", r.addr, response.Status)
	}
	ctx, end := context.WithCancel(ctx)
	s := &stream{out: outbox{filled: clock.NewBell()}, waiting: map[uint64]Done{}}
	go s.out.drain(ctx, conn)
	go func() {
		s.read(bufio.NewReader(conn))
		end()
		s.abandon()
	}()
	ride := Ride{Lane: id, Save: s.save, Over: ctx.Done()}
	if response.Header.Get(asksHeader) != "" {
		ride.Ask = s.ask
	}
	return ride, nil
}

// stream is a node's end of a ride.
type stream struct {
	out outbox
	mu  sync.Mutex
	// waiting is by batch, and nil once the connection has ended.
	waiting map[uint64]Done
	// asker takes the answers to all questions: each speaks for the whole ride.
	asker func(heard bool)
}

func (s *stream) save(p Parcel, done Done) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil || s.waiting[p.Number] != nil {
		go done(0, errUnknown)
		return
	}
	s.waiting[p.Number] = done
	s.out.add(p.appendFrame)
}

func (s *stream) ask(node string, number uint64, waiting func(heard bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		s.asker = waiting
		s.out.add(Parcel{Batch: Batch{Node: node, Number: number}, Haste: question}.appendFrame)
	}
}

func (s *stream) read(in *bufio.Reader) {
	for {
		a, err := readAnswer(in)
		s.mu.Lock()
		if asker := s.asker; err == nil && errors.Is(a.verdict, errWaiting) && asker != nil {
			s.mu.Unlock()
			asker(!errors.Is(a.verdict, errUnheard))
			continue
		}
		done := s.waiting[a.number]
		if err != nil || done == nil {
			s.mu.Unlock()
			return
		}
		delete(s.waiting, a.number)
		s.mu.Unlock()
		done(a.end, a.verdict)
	}
}

func (s *stream) abandon() {
	s.mu.Lock()
	waiting := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	for _, done := range waiting {
		done(0, errUnknown)
	}
}

func (r remote) Close(ctx context.Context, o CloseOrder) (Closed, error) {
	body, err := rpc.Open(ctx, r.client, r.addr, closePath, closeCall{o, true})
	if err != nil {
		return Closed{}, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return Closed{}, err
	}
	in := codec.NewReader(data)
	damage, slot := in.Bytes(), in.Bytes()
	var quiet time.Duration
	if in.More() {
		quiet = time.Duration(in.Uint())
	}
	if err := in.Finish(); err != nil {
		return Closed{}, err
	}
	batches, err := DecodeSlot(0, slot)
	return Closed{batches, string(damage), quiet}, err
}

func (r remote) ReadAhead(ctx context.Context, lane string) error {
	return rpc.Command(ctx, r.client, r.addr, aheadPath, lane)
}
