package guest_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const endlessAnswer = `if (path === "slow") { console.log("begun"); await new Promise((resolve) => setTimeout(resolve, 1500)); put(); return new Response(new Blob(["a"])); }
	if (path === "download") {
		const server = (await import("node:http")).createServer((_, answer) => answer.write("a")).listen(0, "127.0.0.1");
		await new Promise((resolve) => server.on("listening", resolve));
		const { body } = await fetch("http://127.0.0.1:" + server.address().port);
		put();
		console.log("begun");
		return new Response(body);
	}
	const headers = path === "endless" || path === "waits" ? {} : { "Content-Type": "text/event-stream" };
	if (path === "waits" || path === "works") {
		const end = performance.now() + 1500, pause = (resolve) => path === "waits" ? setTimeout(resolve, 50) : setImmediate(resolve);
		const start = async (stream) => { while (performance.now() < end) await new Promise(pause); stream.enqueue(Buffer.from("a")); stream.close(); };
		return new Response(new ReadableStream({ start }), { headers });
	}
	if (path === "busy") { // Its thread is never idle, so only the client's leaving ends it.
		put();
		let wanted = true;
		const start = async () => { console.log("begun"); while (wanted) await new Promise(setImmediate); };
		return new Response(new ReadableStream({ start, cancel() { wanted = false; } }), { headers });
	}
	if (path !== "rows") {
		put();
		const start = (stream) => { stream.enqueue(Buffer.from("a")); if (path === "short") stream.close(); console.log("begun"); };
		const body = new ReadableStream({ start, cancel() { console.log("cancelled"); } });
		return new Response(body, { headers });
	}`

func TestOnlyAHandlerThatWaitsForEventsFailsWithTheRemedy(t *testing.T) {
	withFetch(t, endlessAnswer, func(_ *testing.T, r *rig) {
		for path, want := range map[string]string{"short": "200 a", "waits": "200 a", "works": "200 a", "events": "500 the handler panicked"} {
			r.Expect(r.call("a", path, ""), want)
		}
		get := r.call("a", "events", "")
		get.Method = http.MethodGet
		r.Expect(get, "500 the handler panicked")
		r.awaitOutput("cancelled")
		r.Expect(r.call("a", "rows", ""), "200 1")
		var said string
		for _, series := range r.Series() {
			said += fmt.Sprint(series.Examples)
		}
		if !strings.Contains(said, "serve()") || !strings.Contains(said, "cell.stream()") {
			r.T.Errorf("the evidence lacks the remedy: %s", said)
		}
	})
}

func TestOnlyAnAnswersBodyEndsWhenItsClientLeaves(t *testing.T) {
	undone := [2]string{"refused: the client has left", "200 0"}
	for path, want := range map[string][2]string{"endless": undone, "busy": undone, "download": undone, "slow": {"", "200 1"}} {
		t.Run(path, func(t *testing.T) {
			withFetch(t, endlessAnswer, func(t *testing.T, r *rig) {
				ctx, leave := context.WithCancel(t.Context())
				request, done := r.call("a", path, ""), make(chan *link.Response, 1)
				request.Node = r.Kernel.Name
				go func() { done <- r.Do(ctx, request) }()
				r.awaitOutput("begun")
				leave()
				r.ExpectFrom(done, want[0])
				r.Expect(r.call("a", "rows", ""), want[1])
				if errors := r.Kernel.Traffic().Errors; errors > 0 {
					t.Errorf("%d errors count against the app", errors)
				}
			})
		})
	}
}

func TestAnImportedStylesheetIsItsText(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/style.css", "a { color: teal }")
		tsapp.Write(dir, "src/index.ts", `import style from "./style.css"; export default { fetch: () => new Response(style) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 a { color: teal }")
	})
}
