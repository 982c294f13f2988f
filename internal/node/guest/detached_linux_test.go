package guest_test

import (
	"strconv"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const detaching = `let pulled = 0, goOn;
const bytes = (text) => Buffer.from(String(text));
const cases = {
	count: async (task) => new Response(String(await task.transact((cell) => cell.sql.run("INSERT INTO t VALUES (1)").lastInsertRowid))),
	quiet: () => new Response(new ReadableStream({ cancel() { console.log("cancelled"); } })),
	waits: (task) => new Response(new ReadableStream({ async start(stream) {
		stream.enqueue(bytes("first"));
		await new Promise((resolve) => (goOn = resolve));
		stream.enqueue(bytes(await cases.count(task).then((answer) => answer.text(), (error) => error.code)));
		stream.close();
	} })),
	goOn: () => (goOn(), new Response(null, { status: 204 })),
	flood: () => new Response(new ReadableStream({ pull(stream) { pulled++; stream.enqueue(Buffer.alloc(1 << 20)); } })),
	pulled: () => new Response(String(pulled)),
	long: () => new Response("é".repeat(100000)),
	breaks: () => new Response(ReadableStream.from((async function* () { yield bytes("half"); throw new Error("on purpose"); })())),
	throws: () => { throw new Error("on purpose"); },
	dies: () => { console.log("dying"); process.kill(process.pid, "SIGKILL"); },
};
export default {
	migrations: ["CREATE TABLE t (v)"],
	fetch: () => new Response("in a transaction"),
	detached: (request) => !request.url.endsWith("/plain"),
	serve(request, task) {
		request.signal.onabort = () => console.log("aborted");
		return cases[request.url.split("/").pop()](task);
	},
};`

func withServe(t *testing.T, test func(r *rig, expect func(Detached, string))) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir, r := tsapp.New(t), emptyRig(t, WithGrace)
		tsapp.Write(dir, "src/index.ts", detaching)
		test(r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output))), func(d Detached, want string) {
			t.Helper()
			if got := d.Rest(); !strings.HasPrefix(got, want) {
				t.Fatalf("got %.200q, want %.200q", got, want)
			}
		})
	})
}

func TestDetachedRequestsStreamAndShareAProcess(t *testing.T) {
	withServe(t, func(r *rig, expect func(Detached, string)) {
		detach := func(name string) Detached { return r.Detach(r.call("a", name, "")) }
		for _, want := range []string{"200 1", "200 moved"} {
			waits := detach("waits")
			if part := waits.Part(); part != "first" {
				r.T.Fatalf("the first part is %q", part)
			}
			r.Expect(r.call("a", "plain", ""), "200 in a transaction")
			if want == "200 moved" {
				r.RollOut() // The rig's nodes share their guests.
			}
			expect(detach("goOn"), "204")
			expect(waits, want)
		}
		expect(detach("long"), "200 "+strings.Repeat("é", 100000))

		detach("quiet").Leave()
		r.awaitOutput("cancelled")
		r.awaitOutput("aborted")

		flood := detach("flood")
		for range 100 {
			expect(detach("count"), "200")
		}
		if pulled := Must(strconv.Atoi(string(detach("pulled").Body))); pulled > 32 {
			r.T.Errorf("the app has made %d MiB that nobody read", pulled)
		}
		flood.Leave()
	})
}

func TestADetachedRequestThatFailsIsNotRunAgain(t *testing.T) {
	withServe(t, func(r *rig, expect func(Detached, string)) {
		expect(r.Detach(r.call("a", "breaks", "")), "200 half (broken off)")
		expect(r.Detach(r.call("a", "throws", "")), "500 the handler panicked")
		expect(r.Detach(r.call("a", "dies", "")), "504")
		expect(r.Detach(r.call("a", "count", "")), "200 1")
		if r.awaitOutput("dying"); r.output.count("dying") != 1 {
			r.T.Error("the request has run again")
		}
	})
}
