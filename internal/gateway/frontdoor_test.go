package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/testkit"
)

// upload stores files whose names and contents come in turn, and returns their digest.
func (w *world) upload(files ...string) string {
	folder := testkit.Must(os.OpenRoot(w.t.TempDir()))
	defer folder.Close()
	for i := 0; i < len(files); i += 2 {
		testkit.Must(0, folder.WriteFile(files[i], []byte(files[i+1]), 0o644))
	}
	archive := testkit.Must(program.OfBundle(testkit.Must(assets.Pack(folder, "index.html")), ""))
	var stored bytes.Buffer
	testkit.Must(0, archive.Compress(&stored))
	testkit.Must(w.Store.Bucket.Put(w.t.Context(), cluster.ProgramKey(archive.Digest), stored.Bytes(), bucket.Condition{}))
	return archive.Digest
}

// behind starts a gateway for the fleet "notes", which has had a release with each of some assets. Its node says what it was asked.
func (w *world) behind(table paths.Table, archives ...string) {
	f := fleet.Fleet{ID: "notes", Name: "notes"}
	for i, digest := range archives {
		f.Releases = append(f.Releases, fleet.Release{Number: i + 1, Config: fleet.Config{Limits: fleet.DefaultLimits(), Routes: table, Assets: digest}})
		f.Progress = f.Progress.After(i+1, fleet.Completed{})
	}
	couriertest.Put(w.Fleets, fleet.Key(f.Name), f)
	w.Publisher.SetFleet(routes.Describe(f))
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		return couriertest.Answer(fmt.Sprint(r.Cell, " ", r.URI, " ", r.Routed, r.Mount))
	})
	w.Lead()
	w.start(Config{})
}

// get takes the names and values of a header in turn.
func (w *world) get(path string, header ...string) result {
	r := w.request("notes", path, "")
	r.Method = http.MethodGet
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	return w.do(r)
}

var rooms = paths.Table{{Path: "/rooms/{id}/*", Cell: "room.{id}"}}

func TestAPathGetsAFileOrACellOrTheFallback(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.upload("index.html", "old page", "gone.html", "old page", "app.js", "old script", "chunk.js", "old chunk")
	w.behind(rooms, old, w.upload("index.html", "new page", "app.js", "new script"))
	for path, want := range map[string]string{
		"/": "new page", "/app.js?v=1": "new script", "/chunk.js": "old chunk", "/settings/profile": "new page", "/room.a/": "new page",
		"/rooms/a%20b/c.js?d": "room.a b /rooms/a%20b/c.js?d true/rooms/{id}",
	} {
		w.expect(w.get(path), 200, want)
	}
	w.expect(w.get("/gone.html", "Accept", "text/html"), 200, "new page")
	w.expect(w.get("/missing.js"), 404, "no route or file")
	w.expect(w.get("/rooms/a/../../app.js"), 400, "no segment . or ..")
	w.expect(w.get("/rooms/%ff"), 400, "UTF-8")
	w.expect(w.post("notes", "/room.a/", "x"), 404, "no route or file")
	w.expect(w.post("notes", "/app.js", ""), 404, "no route or file")
	w.expect(w.post("notes", "/rooms/a", "x"), 200, "room.a /rooms/a true/rooms/{id}")
}

func TestTwoPathsOfARouteShareNoCell(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(paths.Table{{Path: "/one/{org}/{doc}", Cell: "{org}.{doc}"}, {Path: "/three/{a}/{b}/{c}", Cell: "{c}/{b}--{a}"}}, "")
	w.expect(w.post("notes", "/one/a/b.c", "x"), 200, "a.b.c ")
	w.expect(w.post("notes", "/three/-z/y-y/x", "x"), 200, "x/y-y---z ")
	for _, path := range []string{"/one/a.b/c", "/one/a%2Eb/c", "/three/z/y-y-/x", "/three/z/y/x%2Fx"} {
		w.expect(w.post("notes", path, "x"), 400, "the same cell")
	}
}

func TestAssetsAreCompressedAndCanBeCachedAndResumed(t *testing.T) {
	t.Parallel()
	w, script := newWorld(t), strings.Repeat("0123456789", 100_000)
	w.behind(nil, w.upload("index.html", "page", "app.js", script, "a.woff2", "font"))
	w.expect(w.get("/ada/notes"), 200, "ada /ada/notes false")
	w.expect(w.get("/app.js"), 200, script)
	for path, want := range map[string]string{"/": "text/html", "/app.js": "javascript", "/a.woff2": "font/woff2"} {
		if got := w.get(path).header.Get("Content-Type"); !strings.Contains(got, want) {
			t.Errorf("%s is %s", path, got)
		}
	}
	short, plain := w.get("/app.js", "Accept-Encoding", "br, gzip;q=0.5"), w.get("/app.js", "Accept-Encoding", "gzip;q=0")
	if h := short.header; h.Get("Content-Encoding") != "gzip" || h.Get("Content-Length") != fmt.Sprint(len(short.body)) || h.Get("Vary") == "" || h.Get("Cache-Control") != "no-cache" {
		t.Errorf("the compressed file came with %v", h)
	}
	if plain.body != script || plain.header.Get("Etag") == short.header.Get("Etag") {
		t.Errorf("the plain file came with %v", plain.header)
	}
	w.expect(w.get("/app.js", "If-None-Match", short.header.Get("Etag")), 304, "")
	if part := w.get("/app.js", "Range", "bytes=3-5", "If-Range", plain.header.Get("Etag"), "Accept-Encoding", "gzip"); part.status != 206 || part.body != "345" {
		t.Errorf("a range gave %d %.20q", part.status, part.body)
	}
}

func TestAssetsThatCannotBeReadAreNotTakenForNone(t *testing.T) {
	t.Parallel()
	lost := strings.Repeat("0", 64)
	w := newWorld(t)
	w.behind(rooms, lost)
	w.expect(w.get("/app.js"), 503, "assets")
	w.expect(w.post("notes", "/rooms/a", "x"), 200, "room.a")

	w = newWorld(t)
	w.behind(rooms, lost, w.upload("index.html", "page"))
	w.expect(w.get("/chunk.js"), 503, "assets")
	w.expect(w.get("/about"), 200, "page")
	w.expect(w.get("/rooms/a"), 200, "room.a")
}

// moveRooms has a release of "notes" reach every cell, whose routes lead rooms to other cells.
func (w *world) moveRooms() {
	f := testkit.Must(record.Read[fleet.Fleet](w.t.Context(), w.Store, fleet.Key("notes"))).Value
	f.Config = fleet.Config{Limits: fleet.DefaultLimits(), Routes: paths.Table{{Path: rooms[0].Path, Cell: "hall.{id}"}}}
	f = f.Deploy("program", "", fleet.Options{}, time.Now())
	f.Progress = f.Progress.After(f.Newest().Number, fleet.Completed{})
	couriertest.Put(w.Fleets, fleet.Key(f.Name), f)
	w.Publisher.SetFleet(routes.Describe(f))
}

func TestARepeatCarriesItsKeyFromThePathsFormerCell(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	w.Holder(2, func(_ context.Context, r *link.Request) *link.Response {
		if r.Errand == link.KeyLook {
			return couriertest.Answer("the records of " + r.Cell)
		}
		return couriertest.Answer(fmt.Sprintf("%s with %q", r.Cell, r.KeyRecords()))
	})
	w.moveRooms()
	testkit.Eventually(t, "the path has its new cell", func() bool { return w.post("notes", "/rooms/a", "x").body == `hall.a with ""` })
	for _, body := range []string{"", "x"} {
		repeat := w.request("notes", "/rooms/a", body)
		repeat.Header.Set("Idempotency-Key", "k")
		w.expect(w.do(repeat), 200, `hall.a with "the records of room.a"`)
	}
}

func TestAnUploadThatOutlastsItsRoutesDoesNotReachTheOldCell(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	body, upload := io.Pipe()
	r, continued, done := w.request("notes", "/rooms/a", ""), make(chan struct{}), make(chan result)
	r.Body, r.ContentLength, r.GetBody = body, -1, nil
	r.Header.Set("Expect", "100-continue")
	r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(continued) }}))
	go func() { done <- w.do(r) }()
	<-continued // The gateway has chosen the cell.
	w.moveRooms()
	testkit.Eventually(t, "the path has its new cell", func() bool { return strings.HasPrefix(w.post("notes", "/rooms/a", "x").body, "hall.a") })
	upload.Close()
	w.expect(<-done, 503, "routes have changed")
}

func TestASocketIsClosedOnceItsPathLeadsElsewhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	w.Holder(2, func(ctx context.Context, r *link.Request) *link.Response {
		switch r.Socket.Op {
		case link.SocketOpen:
			return &link.Response{Outcome: link.Answered, Status: http.StatusSwitchingProtocols}
		case 0, link.SocketClose:
		default:
			<-ctx.Done()
		}
		return couriertest.Answer("")
	})
	var conn *websocket.Conn
	testkit.Eventually(t, "the second node has the cell", func() bool {
		conn, _, _ = websocket.Dial(t.Context(), "ws://"+w.addr+"/rooms/a", &websocket.DialOptions{Host: "notes.example.test"})
		return conn != nil
	})
	defer func() { _ = conn.CloseNow() }() // It is closed already, unless the test has failed.
	w.moveRooms()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := conn.Read(ctx); websocket.CloseStatus(err) != websocket.StatusServiceRestart {
		t.Errorf("the socket ended with %v", err)
	}
}

func TestASocketsMessageDoesNotReachItsPathsOldCell(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	steps := make(chan link.SocketOp, 8)
	w.Holder(2, func(ctx context.Context, r *link.Request) *link.Response {
		switch r.Socket.Op {
		case link.SocketOpen:
			return &link.Response{Outcome: link.Answered, Status: http.StatusSwitchingProtocols}
		case link.SocketSend, link.SocketClose:
			steps <- r.Socket.Op
		case 0:
		default:
			<-ctx.Done()
		}
		return couriertest.Answer(r.Cell)
	})
	var conn *websocket.Conn
	testkit.Eventually(t, "the second node has the cell", func() bool {
		conn, _, _ = websocket.Dial(t.Context(), "ws://"+w.addr+"/rooms/a", &websocket.DialOptions{Host: "notes.example.test"})
		return conn != nil
	})
	send := func() { _ = conn.Write(t.Context(), websocket.MessageText, []byte("x")) } // A slow test may find the connection ended.
	if send(); <-steps != link.SocketSend {
		t.Fatal("the first message has not come")
	}
	w.moveRooms()
	testkit.Eventually(t, "the path has its new cell", func() bool { return w.post("notes", "/rooms/a", "x").body == "hall.a" })
	send()
	_ = conn.Close(websocket.StatusNormalClosure, "") // The gateway has closed it first.
	if <-steps != link.SocketClose {
		t.Error("a message has reached the old cell")
	}
}

func TestADetachedStreamIsBrokenOffOnceItsPathLeadsElsewhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	node := w.Holder(2, func(context.Context, *link.Request) *link.Response {
		return &link.Response{Outcome: link.Answered, Status: http.StatusServiceUnavailable, Header: http.Header{link.TicketHeader: {"t"}}}
	})
	begun := make(chan struct{})
	rpc.HandleStream(node.Mux, link.ClaimPath, func(ctx context.Context, _ string, to io.Writer) error {
		close(begun)
		_, err := to.Write(slices.Concat(link.BegunPiece(), streamHead))
		for pings := 0; err == nil && pings < 30 && clock.Sleep(ctx, clock.System(), time.Second) == nil; pings++ {
			_, err = to.Write(link.PingPiece())
		}
		_, err = to.Write(link.EndPiece())
		return err
	})
	done := make(chan result, 1)
	go func() {
		got := w.get("/rooms/a")
		for got.status == http.StatusOK { // The first node still has the cell.
			got = w.get("/rooms/a")
		}
		done <- got
	}()
	<-begun
	w.moveRooms()
	w.expect(<-done, 0, "unexpected EOF")
}

func TestKN5ARepeatDoesNotOvertakeItsFirstTryAcrossRoutes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.behind(rooms, "")
	running, finish := make(chan struct{}), make(chan struct{})
	defer close(finish)
	began := sync.OnceFunc(func() { close(running) }) // The gateway may send the first try again.
	w.Holder(2, func(_ context.Context, r *link.Request) *link.Response {
		if r.Errand == link.KeyLook { // The first try is held up on its way to the cell, as by a paused gateway or a slow Admit.
			return couriertest.Answer("")
		} else if r.Cell == "room.a" {
			began()
			<-finish
		}
		return couriertest.Answer("ran in " + r.Cell)
	})
	testkit.Eventually(t, "the second node has the cells", func() bool { return w.post("notes", "/rooms/b", "x").body == "ran in room.b" })
	try := func() result {
		r := w.request("notes", "/rooms/a", "x")
		r.Header.Set("Idempotency-Key", "k")
		return w.do(r)
	}
	go try()
	<-running
	w.moveRooms()
	testkit.Eventually(t, "paths have their new cells", func() bool { return w.post("notes", "/rooms/b", "x").body == "ran in hall.b" })
	repeat := try()
	testkit.KnownIssue(t, repeat.status == http.StatusOK, "the first try is on its way to room.a, and the repeat %s", repeat.body)
}
