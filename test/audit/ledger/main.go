// Ledger is the app that the audit deploys. It logs each effect on a cell in that
// cell, and shows the cell's state in each answer.
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/test/audit"
)

// generation is how many migrations the release has.
var generation = must(strconv.Atoi(os.Getenv("GENERATION")))

func main() {
	fmt.Println("a careless app prints", os.Getenv("SECRET"))
	migrations := []string{`
		CREATE TABLE log(n INTEGER PRIMARY KEY, nonce, entry);
		CREATE TABLE register(value);         INSERT INTO register VALUES (0);
		CREATE TABLE accounts(id, balance);   INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0), (3, 0);
		CREATE TABLE blobs(id INTEGER PRIMARY KEY, data);
		CREATE TABLE applied(n);              INSERT INTO applied VALUES (1)`}
	for n := 2; n <= generation; n++ {
		migrations = append(migrations, fmt.Sprintf(`INSERT INTO applied VALUES (%d);
			CREATE TABLE next AS SELECT *, %[1]d AS c%[1]d FROM accounts;
			DROP TABLE accounts; ALTER TABLE next RENAME TO accounts
			-- migrate:down`, n))
	}
	if os.Getenv("BROKEN") == "true" {
		migrations = append(migrations, "UPDATE accounts SET balance = 99; INSERT INTO applied VALUES (-1); DROP TABLE missing\n-- migrate:down")
	}
	switch flaw {
	case audit.BadMigration:
		migrations = append(migrations, `CREATE UNIQUE INDEX distinct_blobs ON blobs(data); INSERT INTO applied VALUES (2)`)
	case audit.Rewritten:
		migrations[0] += `; CREATE TABLE afterthought(x)`
	case audit.Dry:
		migrations = append(migrations, `INSERT INTO applied VALUES (-1)`)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /op", serveOp)
	mux.HandleFunc("GET /socket", serveSocket)
	mux.HandleFunc("POST /stream", serveStream)
	mux.HandleFunc("GET /look", serveLook)
	mux.HandleFunc("GET /rare", serveLook)
	mux.HandleFunc("GET /bulk", serveBulk)
	mux.HandleFunc("POST /shout", serveShout)
	app := sluice.App{Handler: mux, Admit: admit, Migrations: migrations, OnTimer: onTimer, OnMessage: onMessage, OnClose: onClose}
	app.OnMail, app.OnProgress, app.OnResult, app.OnSignal = onMail, onProgress, onResult, onSignal
	if flaw == audit.BadData { // A Check in every release would leave none that skips the rehearsal of cells.
		app.Check = forbidDebris
	}
	sluice.Main(app)
}

func forbidDebris(ctx context.Context) error {
	var tables int
	if load(ctx, &tables, `SELECT count(*) FROM sqlite_schema WHERE name = 'debris'`); tables > 0 {
		return errors.New("the cell has debris")
	}
	return nil
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func exec(ctx context.Context, statement string, args ...any) {
	must(sluice.Tx(ctx).Exec(statement, args...))
}

// load decodes the JSON that a query returns.
func load(ctx context.Context, into any, query string) {
	var text []byte
	check(sluice.Tx(ctx).QueryRow(query).Scan(&text))
	check(json.Unmarshal(text, into))
}

func look(ctx context.Context) audit.View {
	v := audit.View{Cell: sluice.Cell(ctx), Generation: generation, Secret: os.Getenv("SECRET")}
	v.Caller, v.Rehearsed, v.Build, v.Flaw = sluice.Caller(ctx), sluice.Rehearsing(ctx), audit.Flaw(build), os.Getenv("FLAW")
	load(ctx, &v, audit.StateQuery)
	return v
}

func note(ctx context.Context, id string, count int) {
	v := look(ctx)
	e := audit.Entry{N: v.N + 1, ID: id, Nonce: rand.Int64(), At: time.Now().UnixMilli(), Schema: len(v.Applied), Count: count}
	e.Rehearsed = v.Rehearsed
	text := must(json.Marshal(e))
	exec(ctx, `INSERT INTO log VALUES (?, ?, ?)`, e.N, e.Nonce, string(text))
	check(sluice.Broadcast(ctx, sluice.Message{Data: text}))
}

func serveOp(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	var op audit.Op
	check(json.NewDecoder(r.Body).Decode(&op))
	witnessRehearsal(ctx, r.Method)
	http.SetCookie(w, &http.Cookie{Name: "session", Value: audit.Crumb + op.ID})
	v := look(ctx)
	if op.Kind != audit.Read && op.Kind != audit.Scan && op.Kind != audit.Dump {
		note(ctx, op.ID, 0)
		apply(ctx, op)
		switch flaw {
		case audit.BadWrites:
			op.Ending = audit.Fail
		case audit.BadData:
			exec(ctx, `CREATE TABLE IF NOT EXISTS debris(x)`)
		}
	}
	if op.Ending == audit.Fail {
		w.WriteHeader(audit.StatusFailed)
	} else {
		w.WriteHeader(cmp.Or(op.Status, http.StatusOK))
		v = look(ctx)
	}
	if op.Kind == audit.Scan || op.Kind == audit.Dump {
		v.Blobs = must(audit.ReadBlobs(sluice.Tx(ctx).Query))
	}
	if op.Kind == audit.Dump || op.ShowLog {
		load(ctx, &v.Log, audit.LogQuery)
	}
	if op.ShowDigest {
		digest := sha256.Sum256(must(audit.ReadBlobs(sluice.Tx(ctx).Query))[0])
		v.Digest = digest[:]
	}
	check(json.NewEncoder(w).Encode(v))
	switch op.Ending {
	case audit.Dawdle:
		time.Sleep(150 * time.Millisecond)
	case audit.Panic:
		panic("as asked, and with " + v.Secret)
	case audit.Hang:
		<-ctx.Done()
	}
}

func apply(ctx context.Context, op audit.Op) {
	switch op.Kind {
	case audit.Set:
		exec(ctx, `UPDATE register SET value = ?`, op.B)
	case audit.Swap:
		exec(ctx, `UPDATE register SET value = ? WHERE value = ?`, op.B, op.A)
	case audit.Transfer:
		exec(ctx, `UPDATE accounts SET balance = balance - 1 WHERE id = ?`, op.A)
		exec(ctx, `UPDATE accounts SET balance = balance + 1 WHERE id = ?`, op.B)
	case audit.Put:
		exec(ctx, `REPLACE INTO blobs VALUES (?, ?)`, op.A, op.Blob())
	case audit.Delete:
		exec(ctx, `DELETE FROM blobs WHERE id = ?`, op.A)
	case audit.Arm:
		check(sluice.SetTimer(ctx, op.ID, time.Now().Add(time.Duration(op.A)*time.Millisecond), []byte(audit.Fired+op.ID)))
	case audit.Disarm:
		check(sluice.CancelTimer(ctx, op.Target))
	case audit.Start:
		startTask(ctx, op)
	case audit.Mail:
		check(sluice.Mail(ctx, op.Target, []byte(op.ID)))
	case audit.Hangup:
		_ = sluice.CloseSocket(ctx, op.Target, 1000, "") // It may have gone with its gateway.
	case audit.Task:
		rehearsed := sluice.Rehearsing(ctx)
		sluice.Go(ctx, func(ctx context.Context) {
			if rehearsed {
				witness(audit.SawTask)
			}
			_ = sluice.Transact(ctx, func(ctx context.Context) error { // A task need not finish.
				note(ctx, audit.Ran+op.ID, 0)
				return nil
			})
		})
	}
}

func onTimer(ctx context.Context, _ string, payload []byte) error {
	witnessRehearsal(ctx, "timer")
	note(ctx, string(payload), 0)
	return failAtTimes()
}

func failAtTimes() error {
	if rand.N(20) == 0 {
		return errors.New("this fails now and then, after its work")
	}
	return nil
}

// socketState is kept with each socket.
type socketState struct {
	ID    string
	Count int
}

func stateOf(ctx context.Context, socket string) (s socketState) {
	check(json.Unmarshal(must(sluice.SocketState(ctx, socket)), &s))
	return s
}

func serveSocket(_ http.ResponseWriter, r *http.Request) {
	greet(r, must(sluice.Accept(r.Context())))
}

func serveStream(w http.ResponseWriter, r *http.Request) {
	stream := must(sluice.Stream(r.Context()))
	w.Header().Set("Stream", stream)
	greet(r, stream)
}

func greet(r *http.Request, socket string) {
	ctx, id := r.Context(), r.FormValue("id")
	check(sluice.SetSocketState(ctx, socket, must(json.Marshal(socketState{ID: id}))))
	check(sluice.Subscribe(ctx, socket))
	note(ctx, id, 0)
}

func onMessage(ctx context.Context, socket string, m sluice.Message) error {
	witnessRehearsal(ctx, "message")
	s := stateOf(ctx, socket)
	s.Count++
	note(ctx, string(m.Data), s.Count)
	return sluice.SetSocketState(ctx, socket, must(json.Marshal(s)))
}

func onClose(ctx context.Context, socket string) error {
	s := stateOf(ctx, socket)
	note(ctx, audit.Closed+s.ID, s.Count)
	return nil
}
