//go:build linux

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/test/faults/bank"
)

// teller is the client of the bank app. It records each write that was acknowledged.
type teller struct {
	gateways []string
	fleet    string
	serial   *atomic.Int64

	mu     sync.Mutex
	writes []acknowledged
}

// acknowledged is a write that took effect between two moments.
type acknowledged struct {
	cell, id     string
	began, ended time.Time
}

func (c *teller) newID() string { return fmt.Sprint("w", c.serial.Add(1)) }

func (c *teller) note(cell, id string, began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes = append(c.writes, acknowledged{cell, id, began, time.Now()})
}

func (c *teller) written() []acknowledged {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.writes)
}

// call repeats a request until the app answers it.
func (c *teller) call(ctx context.Context, method, path, key string) (testcluster.Answer, error) {
	return rig.Poll(ctx, func() (testcluster.Answer, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, method, "http://"+c.gateways[rand.IntN(len(c.gateways))]+path, nil)
		if err != nil {
			return testcluster.Answer{}, err
		}
		request.Host = c.fleet + ".localhost"
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return testcluster.Answer{}, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return testcluster.Answer{Status: response.StatusCode, Header: response.Header, Body: string(body)}, err
	}, func(a testcluster.Answer) bool { return a.Header.Get("Sluice-Error") == "" })
}

// write sends a request that must succeed. The action is the rest of its path and query.
func (c *teller) write(ctx context.Context, cell, action string) error {
	id, began := c.newID(), time.Now()
	a, err := c.call(ctx, http.MethodPost, fmt.Sprintf("/%s/%sid=%s", cell, action, id), id)
	if err != nil || a.Status != http.StatusOK {
		return fmt.Errorf("%s%s in %s got %+v: %w", action, id, cell, a, err)
	}
	c.note(cell, id, began)
	return nil
}

func (c *teller) dial(ctx context.Context, cell string) (*websocket.Conn, error) {
	socket, _, err := websocket.Dial(ctx, "ws://"+c.gateways[rand.IntN(len(c.gateways))]+"/"+cell+"/live", &websocket.DialOptions{Host: c.fleet + ".localhost"})
	return socket, err
}

// payOnSocket tries once. Faults and restores close sockets, and the outcome is then unknown.
func (c *teller) payOnSocket(ctx context.Context, from, to string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	id, began := c.newID(), time.Now()
	socket, err := c.dial(ctx, from)
	if err != nil {
		return
	}
	defer func() { _ = socket.Close(websocket.StatusNormalClosure, "") }()
	if socket.Write(ctx, websocket.MessageText, []byte(id+" "+to)) != nil {
		return
	}
	if _, _, err := socket.Read(ctx); err == nil {
		c.note(from, id, began)
	}
}

// act has one of some cells write a note, or pay another in one of the app's ways.
func (c *teller) act(ctx context.Context, random *rand.Rand, cells []string) error {
	from, to := pick(random, cells), pick(random, cells)
	switch way := pick(random, []string{"note", "socket", "request", "request", "timer", "task"}); way {
	case "note":
		return c.write(ctx, from, "note?")
	case "socket":
		c.payOnSocket(ctx, from, to)
		return nil
	default:
		return c.write(ctx, from, fmt.Sprintf("pay?to=%s&by=%s&", to, way))
	}
}

// trade has some cells act until stop is called, which returns once every request has ended.
func (c *teller) trade(ctx context.Context, random *rand.Rand, cells []string) (stop func() error) {
	const clients, pause = 8, 40 * time.Millisecond
	open, closing := context.WithCancel(ctx)
	var all errgroup.Group
	for range clients {
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		all.Go(func() error {
			for clock.Sleep(open, clock.System(), upTo(own, pause)) == nil {
				ctx, cancel := context.WithTimeout(ctx, testcluster.Patience)
				err := c.act(ctx, own, cells)
				cancel()
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return func() error {
		closing()
		return all.Wait()
	}
}

// books reads the journals of some cells.
func (c *teller) books(ctx context.Context, cells []string) (bank.Books, error) {
	journals := make([][]bank.Entry, len(cells))
	var all errgroup.Group
	all.SetLimit(cellsAtOnce)
	for i, cell := range cells {
		all.Go(func() error {
			a, err := c.call(ctx, http.MethodGet, "/"+cell+"/journal", "")
			if err == nil && json.Unmarshal([]byte(a.Body), &journals[i]) != nil {
				err = fmt.Errorf("the journal of %s is %+v", cell, a)
			}
			return err
		})
	}
	err, books := all.Wait(), bank.Books{}
	for i, cell := range cells {
		if len(journals[i]) > 0 {
			books[cell] = journals[i]
		}
	}
	return books, err
}
