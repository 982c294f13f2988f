package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice"
)

// retryTimer is set for as long as a message is unanswered. A task dies with its
// node, and ends when its cell moves; the timer survives both, and starts it again.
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

// think starts work on the oldest unanswered message, unless that is under way.
// Its transaction ends before the slow call begins.
func (a *agent) think(ctx context.Context) error {
	var id int64
	var call, text string
	err := sluice.Tx(ctx).QueryRowContext(ctx, `SELECT id, call, text FROM inbox WHERE reply IS NULL ORDER BY id LIMIT 1`).Scan(&id, &call, &text)
	if errors.Is(err, sql.ErrNoRows) {
		return sluice.CancelTimer(ctx, retryTimer)
	}
	if err != nil {
		return err
	}
	sluice.Go(ctx, func(ctx context.Context) {
		if _, underWay := a.calling.LoadOrStore(call, true); underWay {
			return
		}
		defer a.calling.Delete(call)
		reply, err := a.ask(ctx, call, text)
		if err == nil {
			err = sluice.Transact(ctx, func(ctx context.Context) error { return a.record(ctx, id, reply) })
		}
		if err != nil {
			log.Printf("cell %q: message %d will be tried again: %v", sluice.Cell(ctx), id, err)
		}
	})
	return sluice.SetTimer(ctx, retryTimer, time.Now().Add(a.checkEvery), nil)
}

// record stores a reply and goes on to the next message, unless another try has already done so.
func (a *agent) record(ctx context.Context, id int64, reply string) error {
	result, err := sluice.Tx(ctx).ExecContext(ctx, `UPDATE inbox SET reply = ? WHERE id = ? AND reply IS NULL`, reply, id)
	if err != nil {
		return err
	}
	if changed, err := result.RowsAffected(); changed == 0 {
		return err
	}
	return a.think(ctx)
}

// ask calls the model. Each try of one message has the same key, so the model can tell that it is a repeat.
func (a *agent) ask(ctx context.Context, call, text string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.modelURL, strings.NewReader(text))
	if err != nil {
		return "", err
	}
	request.Header.Set("Idempotency-Key", call)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the model answered %s", response.Status)
	}
	reply, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxTextBytes))
	return string(reply), err
}
