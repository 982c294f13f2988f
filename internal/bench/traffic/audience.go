package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
)

// Address is Talk at a rate, to so many subscribers of its cell. It fails unless each of them gets every message whole, in order and once.
// It returns each subscriber's waits.
func (c *Client) Address(ctx context.Context, t Talk, audience int) (waits [][]time.Duration, _ error) {
	sockets := make([]*websocket.Conn, audience)
	defer func() {
		for _, socket := range sockets {
			if socket != nil {
				_ = socket.CloseNow() // It may have broken.
			}
		}
	}()
	joining, joinCtx := errgroup.WithContext(ctx)
	joining.SetLimit(256)
	for i := range sockets {
		joining.Go(func() (err error) {
			sockets[i], err = c.dialLive(joinCtx, t.Cell, 0)
			return err
		})
	}
	if err := joining.Wait(); err != nil {
		return nil, fmt.Errorf("subscribing to cell %s: %w", c.Name(t.Cell), err)
	}

	ctx, cancel := context.WithTimeout(ctx, t.Lasts+catchUp)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	count, began := int(t.Rate*t.Lasts.Seconds()), time.Now()
	due := func(i int) time.Time { return began.Add(time.Duration(float64(i) / t.Rate * float64(time.Second))) }
	waits = make([][]time.Duration, audience)
	for s, socket := range sockets {
		group.Go(func() error {
			// Reads that share a context would contend for it.
			defer context.AfterFunc(ctx, func() { _ = socket.CloseNow() })() // It may have broken.
			for i := 1; i <= count; i++ {
				if _, data, err := socket.Read(context.WithoutCancel(ctx)); err != nil {
					return fmt.Errorf("message %d did not come: %w", i, err)
				} else if !t.cameBack(i, data) {
					return fmt.Errorf("message %d came as %.60q", i, data)
				}
				waits[s] = append(waits[s], time.Since(due(i)))
			}
			return nil
		})
	}
	group.Go(func() (err error) {
		for i := 1; i <= count && err == nil; i++ {
			time.Sleep(time.Until(due(i)))
			err = sockets[0].Write(ctx, websocket.MessageText, t.message(i))
		}
		return err
	})
	return waits, group.Wait()
}
