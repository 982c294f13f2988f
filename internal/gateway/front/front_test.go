package front

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

const headerTime, idleTime = 30 * time.Second, 5 * time.Minute

// pipes is a listener in memory, so that a test's clock can run ahead.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

func (*pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) dial() net.Conn {
	client, server := net.Pipe()
	p.conns <- server
	return client
}

func newServer(handler http.HandlerFunc) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: headerTime, IdleTimeout: idleTime,
		ConnState: func(net.Conn, http.ConnState) {}, ErrorLog: log.New(io.Discard, "", 0),
	}
}

// serve returns a nil Listener unless net/http is to have one ahead of it.
func serve(t *testing.T, fronted bool, handler http.HandlerFunc) (*pipes, *Listener) {
	server := newServer(handler)
	p := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
	var front *Listener
	listener := net.Listener(p)
	if fronted {
		front = Listen(p, server)
		listener = front
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Second) // For the timers to lapse.
	})
	return p, front
}

// transcript returns all that a server says to the pieces, which are sent a moment apart.
func transcript(t *testing.T, fronted bool, handler http.HandlerFunc, pieces ...string) (said string) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := serve(t, fronted, handler)
		conn := p.dial()
		defer conn.Close()
		go func() {
			for _, piece := range pieces {
				_, _ = io.WriteString(conn, piece) // The server may have hung up.
				time.Sleep(time.Millisecond)
			}
		}()
		_ = conn.SetReadDeadline(time.Now().Add(time.Hour))
		all, _ := io.ReadAll(conn)
		said = string(all)
	})
	return said
}

// answers describes what a client reads in a transcript.
func answers(said, method string) (all []string) {
	for in := bufio.NewReader(strings.NewReader(said)); ; {
		if _, err := in.Peek(1); err != nil {
			return all
		}
		r, err := http.ReadResponse(in, &http.Request{Method: method})
		if err != nil {
			return append(all, "malformed")
		}
		body, err := io.ReadAll(r.Body)
		_, dated := r.Header["Date"]
		delete(r.Header, "Date")
		all = append(all, fmt.Sprintf("%s %q %t %q %q %t %v", r.Status, r.Header, dated, body, r.Trailer, r.Close, err))
	}
}

// echo answers with all that it can see of a request.
func echo(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	target := *r.URL
	target.User = nil // It would show as its address.
	seen := fmt.Sprintf("%q %q %#v %q %q %s %q %d %q %t %q %t %s", r.Method, r.RequestURI, target, r.URL.User, r.Host, r.Proto, r.Header,
		r.ContentLength, body, err == nil, r.Trailer, r.Close, r.RemoteAddr)
	if r.Method == http.MethodHead {
		seen = ""
	}
	w.Header()["Content-Type"], w.Header()["Content-Length"] = nil, []string{strconv.Itoa(len(seen))}
	_, _ = io.WriteString(w, seen)
}

const get, post = "GET /a?b=c HTTP/1.1\r\nHost: x\r\n\r\n", "POST /a HTTP/1.1\r\nHost: x:80\r\nContent-Length: 3\r\n\r\nabc"

func with(fields string) string { return "POST /a HTTP/1.1\r\nHost: x\r\n" + fields + "\r\n\r\n" }

var common = []string{
	get, post, with("accept: a\r\nACCEPT:\t b \r\nX-y:\r\nPragma: no-cache\r\nConnection: keep-alive\r\nCookie: \xff"),
	with("Content-Length: 0"), with("Content-Length: 003") + "abc", "HEAD //a/%2F/é HTTP/1.1\r\nhost: [::1]:80\r\n\r\n",
}

var uncommon = []string{
	with("Transfer-Encoding: chunked") + "1\r\na\r\n0\r\n\r\n", with("Content-Length: 1\r\ntransfer-encoding: chunked") + "0\r\n\r\n",
	with("Content-Length: 1\r\nContent-Length: 2") + "ab", with("Content-Length: +1") + "a", with("Content-Length: "), with("Content-Length : 1") + "a",
	with("Content-Length: 9000") + strings.Repeat("a", 9000), with("A: " + strings.Repeat("a", 9000)), with("Content-Length: 99999999999999999999"),
	with("A: b\r\n c"), with("A: b\nContent-Length: 1") + "a", with("A: b\rc"), with("A: \x00"), with(": a"), with("Host: y"), with("Expect: a"),
	with(strings.Repeat("A: b\r\n", mostFields) + "A: b"), with("Connection: close"), with("Upgrade: websocket"), with("Trailer: A"), "GET / HTTP/1.1\nHost: x\n\n", "GET / HTTP/1.1\r\n\r\n",
	"GET / HTTP/1.0\r\nHost: x\r\n\r\n", "GET http://y/a HTTP/1.1\r\nHost: x\r\n\r\n", "GET /%zz HTTP/1.1\r\nHost: x\r\n\r\n", "GET /a b HTTP/1.1\r\nHost: x\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: a b\r\n\r\n", "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n", "CONNECT /a HTTP/1.1\r\nHost: x\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
}

func TestOnlyCommonRequestsAreServedAheadOfNetHTTP(t *testing.T) {
	for _, text := range slices.Concat(common, uncommon) {
		_, err := new(request).parse([]byte(text), &http.Request{Header: http.Header{}})
		if want := slices.Contains(common, text); want && err != nil || !want && !errors.Is(err, errUncommon) {
			t.Errorf("%.100q: got %v", text, err)
		}
	}
	said := transcript(t, true, func(w http.ResponseWriter, _ *http.Request) {
		_, ours := w.(*answer)
		fmt.Fprint(w, ours)
	}, get, post[:20], post[20:len(post)-1], post[len(post)-1:]+"\r\n"+get+uncommon[0], get)
	if ours, theirs := strings.Count(said, "true"), strings.Count(said, "false"); ours != 3 || theirs != 2 {
		t.Errorf("%d requests were served ahead of net/http, and %d by it", ours, theirs)
	}
}

func FuzzRequestsReadAsInNetHTTP(f *testing.F) {
	for i, text := range slices.Concat(common, uncommon) {
		f.Add(text+get, uint16(i*5))
		f.Add(post+text+post, uint16(len(post)+len(text)-1))
	}
	for _, stray := range []string{"\r\n", "\n", "\r", "\r\n\r\n", "\n\n\n\n\n"} {
		f.Add(post+stray+get, uint16(len(post)+1))
		f.Add(get+stray+get, uint16(0))
	}
	f.Add(with("Content-Length: 100"), uint16(0))
	f.Fuzz(func(t *testing.T, sent string, cut uint16) {
		at := min(int(cut), len(sent))
		read := func(fronted bool) []string {
			return answers(transcript(t, fronted, echo, sent[:at], sent[at:]), http.MethodGet)
		}
		got, want := read(true), read(false)
		// net/http drops a used connection that stalls within four bytes, and refuses a new one that does.
		if len(got) == len(want)+1 && strings.HasPrefix(got[len(want)], "400") && len(want) > 0 {
			got = got[:len(want)]
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func FuzzAnswersReadAsFromNetHTTP(f *testing.F) {
	for _, status := range []uint16{0, 4, 104, 799} {
		for _, field := range [][2]string{
			{"A", " b\r\nC: d "}, {"A b", "c"}, {"Connection", "close"}, {"Date", "now"}, {"Trailer", "late, authorization,"}, {"Content-Type", "a/b"},
			{"Content-Length", "3"}, {"Content-Length", "2"}, {"Content-Length", "4"}, {"Content-Length", "0"}, {"Content-Length", "x"},
		} {
			f.Add(status, field[0], field[1], "abc", false)
			f.Add(status, field[0], field[1], strings.Repeat("abc", 4000), true)
		}
	}
	f.Fuzz(func(t *testing.T, status uint16, name, value, body string, head bool) {
		name = http.CanonicalHeaderKey(name)
		if name == "Transfer-Encoding" || strings.HasPrefix(name, http.TrailerPrefix) || name == "Connection" && value != "close" {
			t.Skip("a gateway sets no such field")
		} else if _, err := strconv.ParseUint(value, 10, 63); name == "Content-Length" && (err != nil && head || len(value) != 1) {
			t.Skip("net/http passes on a length as it is written")
		}
		handler := func(w http.ResponseWriter, _ *http.Request) {
			maps.Copy(w.Header(), http.Header{"Content-Type": nil})
			w.Header()[name] = []string{value}
			w.WriteHeader(http.StatusOK + int(status)%800)
			_ = http.NewResponseController(w).Flush()
			if !head {
				_, _ = io.WriteString(w, body)
			}
			maps.Copy(w.Header(), http.Header{"Late": {"a\nb"}, "Authorization": {"c"}})
		}
		method := map[bool]string{false: http.MethodGet, true: http.MethodHead}[head]
		read := func(fronted bool) []string {
			return answers(transcript(t, fronted, handler, strings.Repeat(method+strings.TrimPrefix(get, "GET"), 2)), method)
		}
		if got, want := read(true), read(false); !slices.Equal(got, want) {
			t.Errorf("got %.500q, want %.500q", got, want)
		}
	})
}

func TestSilentClientsAreDropped(t *testing.T) {
	for sent, limit := range map[string]time.Duration{"": headerTime, get[:9]: headerTime, get: idleTime, get + get[:9]: headerTime} {
		synctest.Test(t, func(t *testing.T) {
			p, _ := serve(t, true, echo)
			conn, began := p.dial(), time.Now()
			testkit.Must(io.WriteString(conn, sent))
			testkit.Must(io.ReadAll(conn))
			if took := time.Since(began); took < limit || took > limit+wholeWithin {
				t.Errorf("after %q it took %v", sent, took)
			}
		})
	}
}

func TestASlowHandlerLearnsThatItsClientHasLeftAndLosesNoLaterRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left := make(chan time.Time, 1)
		p, _ := serve(t, true, func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-r.Context().Done():
				left <- time.Now()
			case <-time.After(2 * idleTime):
				echo(w, r)
			}
		})
		conn := p.dial()
		for _, sent := range []string{get, post[:9], post[9:]} {
			testkit.Must(io.WriteString(conn, sent))
		}
		in := bufio.NewReader(conn)
		for _, method := range []string{"GET", "POST"} {
			if body := testkit.Must(io.ReadAll(testkit.Must(http.ReadResponse(in, nil)).Body)); !strings.Contains(string(body), method) {
				t.Errorf("the answer to %s is %q", method, body)
			}
		}
		testkit.Must(io.WriteString(conn, get))
		began := time.Now()
		if conn.Close(); (<-left).Sub(began) > watchAfter {
			t.Errorf("the handler learned of it after %v", time.Since(began))
		}
	})
}

func TestAWriteDeadlineHoldsForItsOwnAnswerOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := make(chan error, 3)
		p, _ := serve(t, true, func(w http.ResponseWriter, r *http.Request) {
			controller := http.NewResponseController(w)
			if r.Method == http.MethodPost {
				_ = controller.SetWriteDeadline(time.Now().Add(time.Second))
			}
			w.Header().Set("Content-Length", "0")
			failures <- controller.Flush()
		})
		conn := p.dial()
		in := bufio.NewReader(conn)
		for sent, wait := range slices.All([]time.Duration{0, time.Minute}) {
			testkit.Must(io.WriteString(conn, []string{post, get}[sent]))
			time.Sleep(wait)
			if testkit.Must(http.ReadResponse(in, nil)); <-failures != nil {
				t.Errorf("answer %d failed", sent)
			}
		}
		testkit.Must(io.WriteString(conn, post))
		if err := <-failures; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("an answer that nobody read ended with %v", err)
		}
	})
}

func TestAPanicBreaksTheAnswerOff(t *testing.T) {
	for _, value := range []any{http.ErrAbortHandler, "a bug"} {
		said := transcript(t, true, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "part")
			_ = http.NewResponseController(w).Flush()
			panic(value)
		}, get+get)
		if got := answers(said, http.MethodGet); len(got) != 1 || !strings.HasSuffix(got[0], io.ErrUnexpectedEOF.Error()) {
			t.Errorf("got %q", got)
		}
	}
}

func TestClosingLetsRequestsFinishUntilTheGraceIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, front := serve(t, true, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", "0")
			if time.Sleep(time.Second); r.Method == http.MethodPost {
				<-r.Context().Done()
			}
		})
		idle, busy, stuck := p.dial(), p.dial(), p.dial()
		testkit.Must(io.WriteString(busy, get+get))
		testkit.Must(io.WriteString(stuck, post))
		synctest.Wait()
		began := time.Now()
		grace, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = front.Close()
		go front.Wait(grace)
		for i, want := range []time.Duration{0, time.Second, time.Minute} {
			conn := []net.Conn{idle, busy, stuck}[i]
			said := string(testkit.Must(io.ReadAll(conn)))
			if time.Since(began) != want || (conn == busy) != (strings.Count(said, "200 OK") == 1 && strings.Contains(said, "Connection: close")) {
				t.Errorf("connection %d ended after %v with %q", i, time.Since(began), said)
			}
		}
	})
}

func TestClosingIsNotSaidOfABodyWithoutALength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, front := serve(t, true, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
		conn := p.dial()
		testkit.Must(io.WriteString(conn, get+get))
		synctest.Wait()
		_ = front.Close()
		if said := string(testkit.Must(io.ReadAll(conn))); strings.Count(said, "200 OK") != 1 || strings.Contains(said, "Connection: close") {
			t.Errorf("the connection ended with %q", said)
		}
	})
}

// Handlers end on either side of the moment at which the watch begins.
func TestManyClientsGetTheirOwnAnswers(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(watchAfter - time.Duration(len(r.URL.Path))*20*time.Microsecond)
		_, _ = io.Copy(w, r.Body)
	}))
	config := server.Config
	config.ReadHeaderTimeout, config.IdleTimeout, config.ConnState = headerTime, idleTime, func(net.Conn, http.ConnState) {}
	front := Listen(server.Listener, config)
	defer front.Close()
	var clients sync.WaitGroup
	for i := range 64 {
		clients.Go(func() {
			conn := testkit.Must(net.Dial("tcp", front.Addr().String()))
			defer conn.Close()
			in := bufio.NewReader(conn)
			for n := range 3 {
				body := fmt.Sprintf("%02d-%d", i, n)
				testkit.Must(fmt.Fprintf(conn, "PUT /%s HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\n%s", strings.Repeat("a", i), body))
				if got := testkit.Must(io.ReadAll(testkit.Must(http.ReadResponse(in, nil)).Body)); string(got) != body {
					t.Errorf("got %q, want %q", got, body)
				}
			}
		})
	}
	clients.Wait()
}
