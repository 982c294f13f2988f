package lane

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/rpc"
)

// Handler serves r. Its caller must check credentials.
func Handler(r Relay) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+joinPath, func(w http.ResponseWriter, request *http.Request) {
		if err := serveRide(request.Context(), r, w); err != nil {
			rpc.Fail(w, err)
		}
	})
	rpc.HandleStream(mux, closePath, func(ctx context.Context, o closeCall, w io.Writer) error {
		closed, err := r.Close(ctx, o.CloseOrder)
		if err != nil {
			return err
		}
		reply := codec.AppendBytes(codec.AppendBytes(nil, closed.Damage), EncodeSlot(0, closed.Batches))
		if o.WithQuiet {
			reply = codec.AppendInt(reply, int64(closed.Quiet))
		}
		_, err = w.Write(reply)
		return err
	})
	rpc.Handle(mux, aheadPath, func(ctx context.Context, lane string) (struct{}, error) { return struct{}{}, r.ReadAhead(ctx, lane) })
	return mux
}

// serveRide fails only while it can still answer in HTTP.
func serveRide(ctx context.Context, r Relay, w http.ResponseWriter) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	ride, err := r.Join(ctx)
	if err != nil {
		return err
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	out := &outbox{filled: clock.NewBell()}
	out.add(func(b []byte) []byte {
		return fmt.Appendf(b, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: 1\r\n\r\n", upgrade, laneHeader, ride.Lane, asksHeader)
	})
	go out.drain(ctx, conn)
	go func() {
		defer end()
		for in := bufio.NewReader(conn); ; {
			p, err := readParcel(in)
			if err != nil {
				return
			}
			number := p.Number
			tell := func(end uint64, err error) {
				out.add(func(b []byte) []byte { return answer{number, err, end}.append(b) })
			}
			if p.Haste == question {
				ride.Ask(p.Node, number, func(heard bool) {
					if heard {
						tell(0, errWaiting)
					} else {
						tell(0, errUnheard)
					}
				})
			} else {
				ride.Save(p, tell)
			}
		}
	}()
	select {
	case <-ride.Over:
	case <-ctx.Done():
	}
	return nil
}
