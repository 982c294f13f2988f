package sluicetest_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

// undoBesideMemo gets a memo, and then undoes a savepoint.
func undoBesideMemo(ctx context.Context) error {
	_, err := sluice.Memo(ctx, "one", func() (int, error) { return 1, nil })
	return errors.Join(err, exec(ctx, `SAVEPOINT s`), exec(ctx, `ROLLBACK TO s`), exec(ctx, `RELEASE s`))
}

func TestNothingLeavesAHandlerWhoseMemoMayHaveAnUndoneChange(t *testing.T) {
	idle := func(context.Context) ([]byte, error) { return nil, nil }
	all := routes{}
	for name, call := range map[string]func(context.Context) error{
		"row":    func(ctx context.Context) error { return note(ctx, "late") },
		"script": func(ctx context.Context) error { return exec(ctx, `SELECT 1; INSERT INTO notes VALUES ('late')`) },
		"timer":  func(ctx context.Context) error { return sluice.SetTimer(ctx, "t", time.Now().Add(time.Hour), nil) },
		"mail":   func(ctx context.Context) error { return sluice.Mail(ctx, "bob", nil) },
		"emit":   func(ctx context.Context) error { return sluice.Emit(ctx, nil) },
		"start":  func(ctx context.Context) error { return sluice.Start(ctx, "t", idle) },
		"go":     func(ctx context.Context) error { sluice.Go(ctx, func(context.Context) {}); return nil },
		"say":    func(ctx context.Context) error { return sluice.Broadcast(ctx, sluice.Message{}) },
		"delete": sluice.Delete,
	} {
		all[name] = func(ctx context.Context) (any, error) {
			err := errors.Join(note(ctx, "early"), undoBesideMemo(ctx))
			_ = call(ctx) // The handler fails, though it ignores this.
			return "done", err
		}
		all["forgetting-"+name] = func(ctx context.Context) (any, error) {
			err := undoBesideMemo(ctx)
			sluice.ForgetAll(ctx)
			return "done", errors.Join(err, call(ctx))
		}
	}
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes, Handler: all,
		OnTimer:  func(context.Context, string, []byte) error { return nil },
		OnMail:   func(context.Context, string, []byte) error { return nil },
		OnResult: func(context.Context, string, []byte, error) error { return nil },
	})
	for name := range all {
		got := post(t, fleet, "/"+name+"/"+name)
		if strings.HasPrefix(name, "forgetting-") {
			if got != "200 done" {
				t.Errorf("%s answered %s", name, got)
			}
			continue
		}
		if !strings.HasPrefix(got, "500 ") || !strings.Contains(got, "sluice.ForgetAll") {
			t.Errorf("%s answered %s", name, got)
		}
		expect(t, fleet, "/"+name+"/notes", "200 ")
	}
}

func TestASocketsMessageIsAnsweredAfterAnUndoneSavepoint(t *testing.T) {
	fleet := sluicetest.New(t, sluice.App{
		Handler: routes{"join": func(ctx context.Context) (any, error) {
			_, err := sluice.Accept(ctx)
			return "", err
		}},
		OnMessage: func(ctx context.Context, socket string, m sluice.Message) error {
			return errors.Join(undoBesideMemo(ctx), sluice.Send(ctx, socket, m), sluice.CloseSocket(ctx, socket, 4413, "too large"))
		},
	})
	client, _, err := websocket.Dial(t.Context(), fleet.URL+"/ada/join", nil) //nolint:bodyclose // The library closes it.
	testkit.Must(0, err)
	defer func() { _ = client.CloseNow() }()
	testkit.Must(0, client.Write(t.Context(), websocket.MessageText, []byte("hello")))
	if _, answer, err := client.Read(t.Context()); string(answer) != "hello" {
		t.Fatalf("got %q, %v", answer, err)
	}
	if _, _, err := client.Read(t.Context()); websocket.CloseStatus(err) != 4413 {
		t.Errorf("got %v", err)
	}
}
