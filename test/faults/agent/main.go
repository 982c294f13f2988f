// This app's cells each have one run, which calls the service at $SERVICE until that says "stop".
// In each round it saves the ticket that the service has given, and writes that out from inside the step and after it.
//
//	POST /start, /nudge
//	GET  /output, /tickets, /state
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"sluice.dev/sluice"
)

// version only tells builds apart.
var version string

func main() {
	mux := http.NewServeMux()
	handle := func(pattern string, f func(context.Context, *http.Request) (string, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			said, err := f(r.Context(), r)
			if errors.Is(err, sluice.ErrNoRun) {
				w.WriteHeader(http.StatusGone)
			} else if err != nil {
				panic(err)
			}
			fmt.Fprint(w, said)
		})
	}
	handle("POST /start", func(ctx context.Context, _ *http.Request) (string, error) {
		_, err := sluice.Tx(ctx).Exec(`CREATE TABLE tickets (ticket TEXT)`)
		return "", cmp.Or(err, sluice.StartRun(ctx, "job", "agent", nil))
	})
	handle("POST /nudge", func(ctx context.Context, _ *http.Request) (string, error) {
		return "", sluice.SignalRun(ctx, "job", "nudge", nil)
	})
	handle("GET /output", func(ctx context.Context, r *http.Request) (string, error) {
		after, _ := strconv.ParseInt(r.Header.Get("Last-Event-ID"), 10, 64) // A new reader has none.
		_, err := sluice.FollowRun(ctx, "job", after)
		return "", err
	})
	handle("GET /tickets", func(ctx context.Context, _ *http.Request) (all string, err error) {
		err = sluice.Tx(ctx).QueryRow(`SELECT coalesce(group_concat(ticket, ' ' ORDER BY rowid), '') FROM tickets`).Scan(&all)
		return all, err
	})
	handle("GET /state", func(ctx context.Context, _ *http.Request) (string, error) { return sluice.RunState(ctx, "job") })
	handle("GET /version", func(context.Context, *http.Request) (string, error) { return version, nil })
	sluice.Main(sluice.App{Handler: mux, Runs: map[string]sluice.RunFunc{"agent": agent}})
}

func agent(ctx context.Context, run *sluice.Run, _ []byte) error {
	for round := 0; ; round++ {
		ticket, err := run.Step(ctx, "call", func(ctx context.Context, key string) ([]byte, error) { return call(ctx, run, round, key) })
		if err != nil || string(ticket) == "stop" {
			return err
		}
		if _, err := run.Transact(ctx, "save", func(ctx context.Context) ([]byte, error) {
			_, err := sluice.Tx(ctx).Exec(`INSERT INTO tickets VALUES (?)`, string(ticket))
			return nil, err
		}); err != nil {
			return err
		}
		if err := cmp.Or(run.Write(ctx, "saved "+string(ticket)), rest(ctx, run, round)); err != nil {
			return err
		}
	}
}

func call(ctx context.Context, run *sluice.Run, round int, key string) ([]byte, error) {
	url := fmt.Sprintf("%s/?cell=%s&round=%d&key=%s", os.Getenv("SERVICE"), sluice.Cell(ctx), round, key)
	answer, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Post(url, "", nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	ticket, err := io.ReadAll(answer.Body)
	if err != nil || string(ticket) == "stop" {
		return ticket, err
	}
	err = run.Write(ctx, "got "+string(ticket))
	time.Sleep(300 * time.Millisecond)
	return ticket, err
}

func rest(ctx context.Context, run *sluice.Run, round int) (err error) {
	switch round % 4 {
	case 1:
		err = run.Sleep(ctx, "nap", 100*time.Millisecond)
	case 3:
		_, err = run.WaitFor(ctx, "nudge", 0)
	}
	return err
}
