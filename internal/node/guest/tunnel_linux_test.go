package guest_test

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/node/guest"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

func TestAPreviewsGuestConnectsThroughItsNode(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		var open, dials atomic.Int64
		var refusing atomic.Bool
		echo := func() *httptest.Server {
			s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Connection", "close")
				w.Write(Must(io.ReadAll(r.Body)))
			}))
			t.Cleanup(s.Close)
			return s
		}
		plain, secure, dir := echo(), echo(), tsapp.Copy(t, "caller")
		plain.Start()
		secure.StartTLS()
		tsapp.Write(dir, "ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw})))

		r := emptyRig(t)
		config := configOf(nodeJS, dir, r.Limits, &r.output, guests.Tunnelled, "NODE_EXTRA_CA_CERTS="+filepath.Join(dir, "ca.pem"))
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1); refusing.Load() {
				return nil, errors.New("that is not listed")
			}
			open.Add(1)
			context.AfterFunc(ctx, func() { open.Add(-1) })
			return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, "localhost", "127.0.0.1", 1))
		}
		r.serving(Must(guest.Start(t.Context(), config)))

		for _, way := range []string{"fetch", "request", "socket"} {
			for _, url := range []string{plain.URL, secure.URL} {
				before := dials.Load()
				refusing.Store(true)
				r.Expect(r.call("a", way, url), "200 that is not listed")
				refusing.Store(false)
				if r.Expect(r.call("a", way, url), "200 echoed"); dials.Load() < before+2 {
					t.Errorf("%s of %s did not go through the node", way, url)
				}
			}
			r.Expect(r.call("a", way, strings.Replace(secure.URL, "127.0.0.1", "localhost", 1)), "200 Hostname/IP does not match")
		}
		Eventually(t, "every connection has been closed", func() bool { return open.Load() == 0 })
		if faults := r.count("guest_faults_total", ""); faults > 0 {
			t.Errorf("%v failures have reached no handler", faults)
		}
	})
}

func TestAPreviewsTLSSocketHasTheEventsOfAnyOther(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		service := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1<<20)) }))
		defer service.Close()
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `import tls from "node:tls"; import { once } from "node:events";
			export default { async fetch(request) {
				const event = request.url.split("/").pop(), port = `+strings.TrimPrefix(service.URL, "https://127.0.0.1:")+`;
				const socket = tls.connect({ host: "127.0.0.1", port, rejectUnauthorized: false, timeout: event === "timeout" ? 10 : 0 });
				let bytes = 0;
				if (event === "close") socket.on("data", (piece) => { bytes += piece.length; setTimeout(() => socket.resume()); socket.pause(); }).write("GET / HTTP/1.0\r\n\r\n");
				await once(socket, event);
				socket.destroy();
				return Response.json(bytes >> 20);
			} };`)
		r := emptyRig(t)
		config := configOf(nodeJS, dir, r.Limits, &r.output, guests.Tunnelled)
		config.Dial = new(net.Dialer).DialContext
		r.serving(Must(guest.Start(t.Context(), config)))
		for _, step := range [][2]string{{"close", "1"}, {"connect", "0"}, {"timeout", "0"}} {
			r.Expect(r.call("a", step[0], ""), "200 "+step[1])
		}
	})
}
