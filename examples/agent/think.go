package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice"
)

// retryTimer is set while a call that has failed waits to be made again.
const retryTimer = "retry"

const callTimeout = 2 * time.Minute

// deliver puts a message in the inbox, and wakes the agent if it was idle.
func (a *agent) deliver(ctx context.Context, text string) error {
	tx := sluice.Tx(ctx)
	var busy bool
	if err := tx.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM inbox WHERE reply IS NULL)`).Scan(&busy); err != nil {
		return err
	}
	if _, err := tx.ExecContext(ctx, `INSERT INTO inbox (call, text) VALUES (?, ?)`, rand.Text(), text); err != nil || busy {
		return err
	}
	return a.think(ctx)
}

// think starts a task for the oldest unanswered message. Its transaction ends before the slow call begins.
func (a *agent) think(ctx context.Context) error {
	var call, text string
	err := sluice.Tx(ctx).QueryRowContext(ctx, `SELECT call, text FROM inbox WHERE reply IS NULL ORDER BY id LIMIT 1`).Scan(&call, &text)
	if errors.Is(err, sql.ErrNoRows) {
		return nil
	}
	if err != nil {
		return err
	}
	return sluice.Start(ctx, call, func(ctx context.Context) ([]byte, error) { return a.ask(ctx, call, text) })
}

// record stores a reply and goes on to the next message. It runs once for each task, even if the cell has moved since.
func (a *agent) record(ctx context.Context, call string, reply []byte, failure error) error {
	if failure != nil {
		slog.WarnContext(ctx, "a call will be made again", "call", call, "error", failure)
		return sluice.SetTimer(ctx, retryTimer, time.Now().Add(a.retryAfter), nil)
	}
	if _, err := sluice.Tx(ctx).ExecContext(ctx, `UPDATE inbox SET reply = ? WHERE call = ? AND reply IS NULL`, string(reply), call); err != nil {
		return err
	}
	return a.think(ctx)
}

// ask calls the model. Each try of one message has the same key, so the model can tell that it is a repeat.
func (a *agent) ask(ctx context.Context, call, text string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.modelURL, strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Idempotency-Key", call)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the model answered %s", response.Status)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxTextBytes))
}
