package guest_test

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/node/app"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

func TestSQLKeepsItsValuesAndItsRules(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		names := strings.Fields(string((<-r.Attempt(r.call("a", "sql-cases", ""))).Body))
		if len(names) < 10 {
			t.Fatalf("the cases are %q", names)
		}
		for _, name := range names {
			if got := Describe(<-r.Attempt(r.call(name, "checked", name))); got != "200 ok" {
				t.Errorf("%s: %s", name, got)
			}
		}
	})
}

func TestARequestAndItsAnswerPassWhole(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		q := r.call("a", "echo?q=%2F+1", string(bytes.Repeat([]byte{0, 0xff, 7}, 300_000)))
		q.Method, q.RemoteAddr, q.TLS = http.MethodPut, "192.0.2.1:5", true
		q.Header = http.Header{"User": {"alice"}, "X-Many": {"one", "tw\xc3\xb6"}}
		a := <-r.Attempt(q)
		if want := "PUT|https://app.localhost/echo?q=%2F+1|one, tw\xc3\xb6|a|alice|192.0.2.1:5"; a.Header.Get("X-Seen") != want {
			t.Errorf("the app saw %q, want %q", a.Header.Get("X-Seen"), want)
		}
		if a.Status != http.StatusCreated || !bytes.Equal(a.Body, q.Body) {
			t.Errorf("it answered %d, with %d bytes", a.Status, len(a.Body))
		}
		if len(a.Header["Set-Cookie"]) != 3 || !slices.Equal(a.Header["X-From"], []string{"fetch"}) {
			t.Errorf("the answer's header is %q", a.Header)
		}

		q = r.call("a", "note", "unwanted")
		q.Header.Set("User", "mallory")
		r.Expect(q, "401 go away")
		q = r.call("a", "note", "unwanted")
		q.Method = http.MethodTrace
		r.Expect(q, "400")
		r.Expect(r.call("a", "answer-503", ""), "503 later")
		r.Expect(r.call("a", "log", ""), "200 []")
	})
}

func TestAnAnswerFromFetchIsNotLabelledAsStillCompressed(t *testing.T) {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	Must(zipper.Write([]byte("plain")))
	Check(zipper.Close())
	encoded := map[string]string{"": "plain", "gzip": zipped.String(), "zstd": "\x28\xb5\x2f\xfd\x20\x05\x29\x00\x00plain", "unknown": "other"}
	inRig(t, func(t *testing.T, r *rig) {
		service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			w.Header().Set("Content-Encoding", q.URL.RawQuery)
			Must(w.Write([]byte(encoded[q.URL.RawQuery])))
		}))
		defer service.Close()
		for coding := range encoded {
			for _, name := range []string{"relay", "relay-copy", "relay-bytes"} {
				if a := r.Expect(r.call("a", name, service.URL+"?"+coding), "200"); string(a.Body) != encoded[a.Header.Get("Content-Encoding")] {
					t.Errorf("%s of %s: the answer is %q, with the header %q", name, coding, a.Body, a.Header)
				}
			}
		}
	})
}

func TestTimersMailAndTasksReachTheApp(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		for _, c := range []struct{ cell, name, argument, want string }{
			{"a", "timer", "", "[timer soon ring]"},
			{"b", "mail", "b", "[mail b 00ff]"},
			{"c", "count", "", "[part c 1, part c 2, part c 3, result c 1180591620717411303424]"},
			{"d", "start", "fail", "[result fail no luck]"},
			{"e", "start", "transact", "[transacted, result transact e]"},
			{"f", "start", "die", "[result die task-lost]"},
			{"g", "start", "fail", "[result fail no luck]"},
		} {
			r.Expect(r.call(c.cell, c.name, c.argument), "200 ok")
			r.awaitLog(c.cell, c.want)
		}
		r.Expect(r.call("h", "go", ""), "200 ok")
		r.awaitOutput("waiting to be aborted")
		r.RollOut()
		r.awaitOutput("aborted at last")
		r.runtime.ShutDown(t.Context())
		if !r.output.has("shutting down") || r.count("guest_processes", "") > 0 {
			t.Error("the node would have ended before its guests, or before their last lines were logged")
		}
	})
}

func (r *rig) read(cell, name, argument string) *link.Request {
	q := r.call(cell, name, argument)
	q.Header.Set("Only-Reads", "yes")
	return q
}

func TestAReadOnlyRequestPassesItsCellsWriterAndCannotWrite(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "note", "first"), "200 ok")
		writer := r.Attempt(r.call("a", "wait", r.gate))
		r.awaitOutput("waiting at the gate")
		r.Expect(r.read("a", "log", ""), "200 [first]")
		r.openGate()
		r.ExpectFrom(writer, "200")
		r.Expect(r.read("a", "note", "unwanted"), "500")
		r.Expect(r.read("a", "timer", ""), "500")
		r.Expect(r.read("a", "log", ""), "200 [first, before, after]")
	})
}

func TestAListOfMethodsSaysWhichRequestsOnlyRead(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `export default { fetch() {}, readOnly: ["get"] };`)
		runtime := Must(start(t, nodeJS, dir, launch.Limits{MemoryBytes: 1 << 30}, new(printed)))
		for method, want := range map[string]bool{http.MethodGet: true, http.MethodPost: false} {
			got := Must(runtime.Run(t.Context(), app.Event{Kind: app.OnReadOnly, Request: app.Request{Method: method}}, nil))
			if got.OK != want || !runtime.Manifest().Has(app.OnReadOnly) {
				t.Errorf("%s: got %v", method, got.OK)
			}
		}
	})
}

func TestAMemoAlwaysAgreesWithItsCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "note", "a"), "200 ok")
		r.Expect(r.call("a", "remember", "b"), "200 1 loaded: a b")
		r.Expect(r.call("a", "remember", "c"), "200 1 loaded: a b c")
		r.Expect(r.call("other", "remembered", ""), "200 0 loaded:")
		r.Expect(r.read("a", "remembered", ""), "200 3 loaded: a b c")

		r.Expect(r.call("a", "remember", "bad"), "500")
		r.Expect(r.call("a", "remember", "d"), "200 3 loaded: a b c d")
		r.Expect(r.call("a", "remember-in-savepoint", "bad"), "200 ok")
		r.Expect(r.call("a", "remember", "e"), "200 4 loaded: a b c d e")

		// A task's transaction runs in another guest.
		r.Expect(r.call("a", "remember-in-task", "f"), "200 ok")
		r.awaitLog("a", "[a, b, c, d, e, f]")
		r.Expect(r.call("a", "remember", "g"), "200 6 loaded: a b c d e f g")
		Must(r.Statement("a", "DELETE FROM log", "key"))
		r.Expect(r.call("a", "remember", "h"), "200 0 loaded: h")
	})
}

func TestAnAppThatCannotLoadSaysWhy(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		for source, want := range map[string]string{
			"type A = 1;\n\nthrow new Error('no key');":                    "failed to load at index.ts:3: no key",
			"await Promise.reject(new RangeError('late')); export {};":     "failed to load at index.ts:1: RangeError: late",
			"export const fetch = () => new Response();":                   "must export the app as its default",
			"export default { fetch() {}, migrations: 'CREATE TABLE t' };": "migrations must be an array",
			"process.exit(3);":                                              "the app called process.exit",
			"process.kill(process.pid, 'SIGKILL');":                         "the app's process ended",
			"require('node:fs').writeSync(5, '\\0\\0\\0\\0z\\0\\0\\0\\0');": "does not follow the guests' protocol",
		} {
			dir := tsapp.New(t)
			tsapp.Write(dir, "src/index.ts", source)
			if _, err := start(t, nodeJS, dir, launch.Limits{MemoryBytes: 1 << 30}, new(printed)); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: got %v, want %q", source, err, want)
			}
		}
	})
}

func TestAnAppMayComputeForSecondsAsItLoads(t *testing.T) {
	testkit.Slow(t)
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `
			for (let used = process.cpuUsage(); used.user + used.system < 3e6; used = process.cpuUsage());
			export default { fetch: () => new Response("loaded") };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 loaded")
	})
}

func TestAnAppMayHaveACycleOfImportsAndAWorkerThread(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/key.ts", `export const key = await Promise.resolve(21);`)
		tsapp.Write(dir, "src/users.ts", `import { key } from "./key"; import { double } from "./posts"; export const half = () => key, answer = () => double();`)
		tsapp.Write(dir, "src/posts.ts", `import { half } from "./users"; export const double = () => 2 * half();`)
		tsapp.Write(dir, "src/index.ts", `
			import { once } from "node:events";
			import { isMainThread, parentPort, Worker } from "node:worker_threads";
			import { answer } from "./users";
			if (!isMainThread) setTimeout(() => parentPort.postMessage([answer(), Buffer.from("abc").buffer.byteLength]), 300);
			export default { fetch: async () => Response.json(await once(new Worker(new URL(import.meta.url)), "message")) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 [[42,3]]")
	})
}

func TestACycleOfImportsLoadsThoughItIsAlsoImportedLate(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/order.ts", `export const order = await Promise.resolve([]);`)
		for name, imports := range map[string]string{"a": "bd", "b": "ca", "c": "ab", "d": "c", "x": "ya", "y": "x"} {
			tsapp.Write(dir, "src/"+name+".ts", `import { order } from "./order"; import "./`+strings.Join(strings.Split(imports, ""), `"; import "./`)+`"; order.push("`+name+`");`)
		}
		tsapp.Write(dir, "src/index.ts", `import "./a"; import { order } from "./order";
			export default { fetch: async () => (await import("./x"), new Response(order.join(""))) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 cbdayx")
	})
}

func TestNoWorkerThreadHasAPoolOfBuffers(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `
			import { once } from "node:events";
			import { Worker } from "node:worker_threads";
			const script = 'import("node:worker_threads").then((w) => w.parentPort.postMessage(Buffer.from("abc").buffer.byteLength))';
			const workers = (options) => [new Worker(script, { eval: true, ...options }), new Worker(new URL("data:text/javascript," + script), options)];
			export default { fetch: async () => new Response(String(await Promise.all([undefined, { execArgv: [], env: {} }].flatMap(workers).map((w) => once(w, "message"))))) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 3,3,3,3")
	})
}

func TestASavepointNeverUndoesABatchThatOtherCodeAwaitsInSilence(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `export default { migrations: ["CREATE TABLE t (v)"], async fetch(_, cell) {
			let flushed; const batch = [];
			const flush = () => { for (const v of batch) cell.sql.run("INSERT INTO t VALUES (?)", v); };
			const add = async (v) => { batch.push(v); await (flushed ??= Promise.resolve().then(flush)); };
			const first = cell.transactionSync(async () => { await add(1); if (cell.name === "undone") throw new Error("on purpose"); }).catch(() => {});
			await add(2); await first;
			return Response.json(cell.sql.all("SELECT v FROM t").length);
		} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("kept", "", ""), "200 2")
		r.Expect(r.call("undone", "", ""), "500")
	})
}

func TestALateImportAwaitsTheWholeOfACycle(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/config.ts", `import "./price"; export const rate = await new Promise(globalThis.onLoading);`)
		tsapp.Write(dir, "src/price.ts", `import { rate } from "./config"; export const price = (n) => n * rate;`)
		tsapp.Write(dir, "src/route.ts", `import { price } from "./price"; export const value = price(10);`)
		tsapp.Write(dir, "src/index.ts", `export default { async fetch() {
			const finish = await new Promise((resolve) => { globalThis.onLoading = resolve; import("./config"); });
			setImmediate(finish, 2);
			return Response.json(await Promise.all([import("./route").then((m) => m.value), import("./price").then((m) => m.price(3))]));
		} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 [20,6]")
	})
}

func TestImportsThatOverlapEnterACycleOnce(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/hub.ts", `import { a } from "./a"; import { b } from "./b"; export const value = a * b;`)
		tsapp.Write(dir, "src/a.ts", `import "./hub"; export const a = await new Promise(globalThis.onLoading);`)
		tsapp.Write(dir, "src/b.ts", `import "./hub"; export const b = await Promise.resolve(10);`)
		// This one is imported again before it has come to its first await.
		tsapp.Write(dir, "src/early.ts", `export const later = import("./later"); export const n = await new Promise((r) => setImmediate(r, 3));`)
		tsapp.Write(dir, "src/later.ts", `import { n } from "./early"; export const value = n * 2;`)
		tsapp.Write(dir, "src/index.ts", `export default { async fetch() {
			let hub;
			const finish = await new Promise((resolve) => { globalThis.onLoading = resolve; hub = import("./hub"); });
			const b = import("./b");
			setImmediate(finish, 2);
			return Response.json([(await hub).value, (await b).b, (await (await import("./early")).later).value]);
		} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 [20,10,6]")
	})
}

func TestALateImportAwaitsWhatABarrelExports(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		for _, name := range []string{"first", "second"} {
			tsapp.Write(dir, "src/"+name+".ts", `export const n = await new Promise((r) => setImmediate(r, 3));`)
			tsapp.Write(dir, "src/"+name+"/index.ts", `export * from "../`+name+`";`)
		}
		tsapp.Write(dir, "src/route.ts", `import { n } from "./second/index"; export const value = n * 2;`)
		// Neither import() is awaited, so neither may hold up the module that it imports.
		tsapp.Write(dir, "src/eager.ts", `import("./back"); export const n = await 4;`)
		tsapp.Write(dir, "src/back.ts", `import { n } from "./eager"; export const value = n * 2;`)
		tsapp.Write(dir, "src/index.ts", `import { n } from "./first/index"; const atStart = n;
			export default { fetch: async () => (await import("./eager"),
				Response.json([atStart, (await import("./first")).n, (await import("./route")).value, (await import("./back")).value])) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 [3,3,6,8]")
	})
}

func TestTheBundlerLeavesAnAppsTextsAndMethodsAlone(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/db.ts", `export const n = await 1;`)
		tsapp.Write(dir, "src/index.ts", `class Store { init_db() { return "Call init_db() once"; } }
			export default { fetch: async () => new Response(new Store().init_db() + (await import("./db")).n) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 Call init_db() once1")
	})
}

func TestAScriptForBrowsersLoadsItsModulesInOrder(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "page/n.ts", `import "./route"; export const n = await new Promise((r) => setTimeout(r, 1, 3));`)
		tsapp.Write(dir, "page/barrel.ts", `export * from "./n";`)
		tsapp.Write(dir, "page/route.ts", `import { n } from "./barrel"; export const value = n * 2;`)
		tsapp.Write(dir, "page/main.ts", `export class Map {}
			export const value = import("./route").then((m) => [m.value, process.env.NODE_ENV]);`)
		tsapp.Write(dir, "src/index.ts", `import script from "browser:../page/main.ts";
			export default { fetch: async () => Response.json(await (await import("data:text/javascript," + encodeURIComponent(script))).value) };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), `200 [6,"production"]`)
	})
}

func TestForgettingAMemoLeavesThoseThatWereBuiltFromIt(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `export default { fetch(_, cell) {
			const built = () => cell.memo("built", () => ({ ...cell.memo("source", () => ({})) }));
			const held = built();
			cell.forget("source");
			return Response.json(built() === held);
		} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.call("a", "", ""), "200 true")
	})
}
