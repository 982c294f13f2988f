package sluice_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice"
	"sluice.dev/sluice/sluicetest"
)

// Each cell counts its own visits. A real program would call sluice.Main(app).
func Example() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /visits", func(w http.ResponseWriter, r *http.Request) {
		var n int
		if err := sluice.Tx(r.Context()).QueryRow(`UPDATE visits SET n = n + 1 RETURNING n`).Scan(&n); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprintf(w, "%s: %d", sluice.Cell(r.Context()), n)
	})
	fleet := start(sluice.App{
		Handler:    mux,
		Migrations: []string{`CREATE TABLE visits (n INTEGER); INSERT INTO visits VALUES (0)`},
	})
	defer fleet.Close()

	for _, cell := range []string{"home", "home", "about"} {
		fmt.Println(post(fleet.URL + "/" + cell + "/visits"))
	}
	// Output:
	// home: 1
	// home: 2
	// about: 1
}

// Each cell is one user's, and only that user gets in. A real app would verify a signed token.
func ExampleCaller() {
	users := map[string]string{"token-1": "ada", "token-2": "ada", "token-3": "bob"}
	fleet := start(sluice.App{
		Admit: func(w http.ResponseWriter, r *http.Request) (string, bool) {
			user, known := users[r.Header.Get("Authorization")]
			if !known {
				http.Error(w, "sign in first", http.StatusUnauthorized)
				return "", false
			}
			return user, user == sluice.Cell(r.Context())
		},
		Migrations: []string{`CREATE TABLE orders (id INTEGER PRIMARY KEY)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var id int
			if err := sluice.Tx(r.Context()).QueryRow(`INSERT INTO orders DEFAULT VALUES RETURNING id`).Scan(&id); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			fmt.Fprintf(w, "order %d for %s", id, sluice.Caller(r.Context()))
		}),
	})
	defer fleet.Close()

	// The same order is sent four times. Ada's new token gets her first answer again.
	for _, token := range []string{"token-1", "token-2", "token-3", "forged"} {
		request, err := http.NewRequest(http.MethodPost, fleet.URL+"/ada/orders", nil)
		check(err)
		request.Header = http.Header{"Authorization": {token}, "Idempotency-Key": {"monday"}}
		response, err := http.DefaultClient.Do(request)
		check(err)
		body, err := io.ReadAll(response.Body)
		check(errors.Join(err, response.Body.Close()))
		fmt.Printf("%d %q\n", response.StatusCode, body)
	}
	_, refusal, _ := websocket.Dial(context.Background(), fleet.URL+"/ada/live", nil)
	fmt.Println(refusal.StatusCode)
	// Output:
	// 200 "order 1 for ada"
	// 200 "order 1 for ada"
	// 403 ""
	// 401 "sign in first\n"
	// 401
}

// A chat room, whose socket stays open through a rollout.
func ExampleAccept() {
	app := sluice.App{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			socket, err := sluice.Accept(r.Context())
			if err == nil {
				err = sluice.SetSocketState(r.Context(), socket, []byte(r.FormValue("name")))
			}
			if err == nil {
				err = sluice.Subscribe(r.Context(), socket)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		}),
		OnMessage: func(ctx context.Context, socket string, message sluice.Message) error {
			name, err := sluice.SocketState(ctx, socket)
			if err != nil {
				return err
			}
			return sluice.Broadcast(ctx, sluice.Message{Data: fmt.Appendf(nil, "%s says %s", name, message.Data)})
		},
	}
	fleet := start(app)
	defer fleet.Close()

	ctx := context.Background()
	conn, _, err := websocket.Dial(ctx, fleet.URL+"/lobby?name=guest", nil)
	check(err)
	defer conn.Close(websocket.StatusNormalClosure, "")
	check(fleet.Deploy(app))
	check(conn.Write(ctx, websocket.MessageText, []byte("hello")))
	_, heard, err := conn.Read(ctx)
	fmt.Println(string(heard), err)
	// Output: guest says hello <nil>
}

// A request closes every socket of its cell.
func ExampleCloseSocket() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /join", func(w http.ResponseWriter, r *http.Request) {
		if _, err := sluice.Accept(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
	mux.HandleFunc("POST /end", func(w http.ResponseWriter, r *http.Request) {
		sockets, err := sluice.Sockets(r.Context())
		for _, socket := range sockets {
			err = errors.Join(err, sluice.CloseSocket(r.Context(), socket, 4000, "the game is over"))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(w, "closed ", len(sockets))
	})
	fleet := start(sluice.App{Handler: mux})
	defer fleet.Close()

	conn, _, err := websocket.Dial(context.Background(), fleet.URL+"/game/join", nil)
	check(err)
	fmt.Println(post(fleet.URL + "/game/end"))
	fmt.Println(post(fleet.URL + "/game/end"))
	_, _, err = conn.Read(context.Background())
	closed, _ := errors.AsType[websocket.CloseError](err)
	fmt.Println(int(closed.Code), closed.Reason)
	// Output:
	// closed 1
	// closed 0
	// 4000 the game is over
}

// A timer fires although its node has died. Anything outside the cell, such as
// the channel here, belongs in a task, which runs only once the transaction is saved.
func ExampleSetTimer() {
	rung := make(chan string, 2)
	fleet := start(sluice.App{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := sluice.SetTimer(r.Context(), "alarm", time.Now().Add(time.Second), []byte("wake up")); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		}),
		OnTimer: func(ctx context.Context, name string, payload []byte) error {
			sluice.Go(ctx, func(ctx context.Context) { rung <- fmt.Sprintf("%s in %s: %s", name, sluice.Cell(ctx), payload) })
			return nil
		},
	})
	defer fleet.Close()

	post(fleet.URL + "/bedroom")
	check(fleet.Crash())
	fmt.Println(<-rung)
	// Output: alarm in bedroom: wake up
}

// A slow call is made outside any transaction, and its result stored in a new one.
func ExampleGo() {
	stored := make(chan error)
	fleet := start(sluice.App{
		Migrations: []string{`CREATE TABLE results (value INTEGER)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sluice.Go(r.Context(), func(ctx context.Context) {
				time.Sleep(10 * time.Millisecond) // The cell serves other requests meanwhile.
				stored <- sluice.Transact(ctx, func(ctx context.Context) error {
					_, err := sluice.Tx(ctx).Exec(`INSERT INTO results VALUES (42)`)
					return err
				})
			})
			fmt.Fprint(w, "started")
		}),
	})
	defer fleet.Close()

	fmt.Println(post(fleet.URL + "/job"))
	fmt.Println("stored:", <-stored == nil)
	// Output:
	// started
	// stored: true
}

func start(app sluice.App) *sluicetest.Fleet {
	fleet, err := sluicetest.Start(app, "")
	check(err)
	return fleet
}

func post(url string) string {
	response, err := http.Post(url, "text/plain", nil)
	check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(err)
	return string(body)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A migration that damages one cell is found on a copy, and the release that was there goes on serving.
func ExampleApp_check() {
	app := sluice.App{
		Migrations: []string{`CREATE TABLE names (name TEXT)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, err := sluice.Tx(r.Context()).Exec(`INSERT INTO names VALUES (?)`, sluice.Cell(r.Context())); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			fmt.Fprint(w, "rehearsing: ", sluice.Rehearsing(r.Context()))
		}),
		Check: func(ctx context.Context) error {
			var blank bool
			err := sluice.Tx(ctx).QueryRow(`SELECT EXISTS (SELECT 1 FROM names WHERE name = '')`).Scan(&blank)
			if blank {
				return errors.New("a name is blank")
			}
			return err
		},
	}
	fleet := start(app)
	defer fleet.Close()
	post(fleet.URL + "/ada-lovelace/")
	post(fleet.URL + "/euclid/")

	app.Migrations = append(app.Migrations, "UPDATE names SET name = substr(name, 1, instr(name, '-'))\n-- migrate:down")
	fmt.Println(fleet.Deploy(app))
	fmt.Println(post(fleet.URL + "/euclid/"))
	// Output:
	// the release fails its rehearsal in cell "euclid": App.Check fails: a name is blank
	// rehearsing: false
}
