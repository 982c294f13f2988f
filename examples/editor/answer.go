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
	"strconv"
	"unicode/utf8"

	"sluice.dev/sluice"
)

// An answer is a list of events, each saved before it is sent. So a browser that
// has lost its gateway goes on from the last one that it saw, and a late one gets them all.
const answerSchema = `
	CREATE TABLE answers (id TEXT PRIMARY KEY, question TEXT NOT NULL, tries INTEGER NOT NULL DEFAULT 0, ended INTEGER NOT NULL DEFAULT FALSE) WITHOUT ROWID;
	CREATE TABLE events (n INTEGER PRIMARY KEY, answer TEXT NOT NULL, type TEXT NOT NULL, data TEXT NOT NULL);
	CREATE INDEX events_by_answer ON events (answer, n);
	CREATE TABLE followers (stream TEXT PRIMARY KEY, answer TEXT NOT NULL) WITHOUT ROWID;`

// The types of event. After a restart the text begins again, since a model does not repeat itself.
const eventText, eventRestart, eventDone, eventFailed = "text", "restart", "done", "failed"

const maxQuestionBytes, maxTries = 4 << 10, 3

type answers struct{ ask model }

func (a answers) create(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	question, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxQuestionBytes))
	if err != nil || len(question) == 0 || !utf8.Valid(question) {
		return refusal{http.StatusBadRequest, errors.New("a question is 1 to 4,096 bytes of UTF-8")}
	}
	id := rand.Text()
	if err := errors.Join(exec(ctx, `INSERT INTO answers (id, question) VALUES (?, ?)`, id, string(question)), a.start(ctx, id, string(question))); err != nil {
		return err
	}
	return reply(w, http.StatusCreated, map[string]string{"id": id})
}

// start calls the model in a task, which goes on through a rollout.
func (a answers) start(ctx context.Context, id, question string) error {
	text, err := documentText(ctx)
	return errors.Join(err, exec(ctx, `UPDATE answers SET tries = tries + 1 WHERE id = ?`, id),
		sluice.Start(ctx, id, func(ctx context.Context) ([]byte, error) {
			return nil, a.ask(ctx, question, text, func(part string) error { return sluice.Progress(ctx, []byte(part)) })
		}))
}

func (a answers) grow(ctx context.Context, id string, part []byte) error {
	return a.add(ctx, id, eventText, string(part))
}

func (a answers) finish(ctx context.Context, id string, _ []byte, failure error) error {
	var question string
	var tries int
	if err := sluice.Tx(ctx).QueryRowContext(ctx, `SELECT question, tries FROM answers WHERE id = ?`, id).Scan(&question, &tries); err != nil {
		return err
	}
	last := eventDone
	if errors.Is(failure, sluice.ErrTaskLost) && tries < maxTries {
		return errors.Join(a.add(ctx, id, eventRestart, ""), a.start(ctx, id, question))
	} else if failure != nil {
		slog.WarnContext(ctx, "an answer failed", "error", failure)
		last = eventFailed
	}
	return errors.Join(exec(ctx, `UPDATE answers SET ended = TRUE WHERE id = ?`, id), a.add(ctx, id, last, ""))
}

// add saves an event, and sends it to those who follow the answer.
func (answers) add(ctx context.Context, id, kind, data string) error {
	event := sluice.Event{Type: kind, Data: data}
	err := sluice.Tx(ctx).QueryRowContext(ctx, `INSERT INTO events (answer, type, data) VALUES (?, ?, ?) RETURNING n`, id, kind, data).Scan(&event.ID)
	if err != nil {
		return err
	}
	followers, err := pairs(ctx, `SELECT stream, '' FROM followers WHERE answer = ?`, id)
	for _, follower := range followers {
		if err = errors.Join(err, sluice.Send(ctx, follower[0], event.Message())); kind == eventDone || kind == eventFailed {
			err = errors.Join(err, sluice.CloseSocket(ctx, follower[0], 1000, ""))
		}
	}
	return err
}

// follow writes the events that the client lacks, and leaves the answer open if more are to come.
func (answers) follow(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	id, tx := r.PathValue("id"), sluice.Tx(ctx)
	var ended bool
	if err := tx.QueryRowContext(ctx, `SELECT ended FROM answers WHERE id = ?`, id).Scan(&ended); errors.Is(err, sql.ErrNoRows) {
		return refusal{http.StatusNotFound, fmt.Errorf("there is no answer %q", id)}
	} else if err != nil {
		return err
	}
	seen, _ := strconv.Atoi(r.Header.Get("Last-Event-ID")) // Without one, it has seen none.
	rows, err := tx.QueryContext(ctx, `SELECT n, type, data FROM events WHERE answer = ? AND n > ? ORDER BY n`, id, seen)
	if err != nil {
		return err
	}
	defer rows.Close()
	var missed []byte
	for rows.Next() {
		var event sluice.Event
		if err := rows.Scan(&event.ID, &event.Type, &event.Data); err != nil {
			return err
		}
		missed = append(missed, event.Message().Data...)
	}
	if err = rows.Err(); err == nil && !ended {
		var stream string
		if stream, err = sluice.Stream(ctx); err == nil {
			err = exec(ctx, `INSERT INTO followers VALUES (?, ?)`, stream, id)
		}
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	_, err = w.Write(missed)
	return err
}
