package guest_test

import (
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// Each case catches what its code throws, and then gets each of two answers. Only one that leaves nothing behind may answer 409, and none 200.
func TestAnAsynchronousSavepointThatFailsUndoesItsWholeEvent(t *testing.T) {
	const mayRefuse, fails = "409", "500"
	cases := map[string][2]string{
		"alone":        {mayRefuse, `await tx(bad)`},
		"reads":        {mayRefuse, `cell.sql.all("SELECT 1"); cell.sockets(); await tx(bad).finally(() => cell.sql.all("SELECT 2"))`},
		"nested":       {mayRefuse, `await tx(async () => { put(); await tx(bad); })`},
		"afterundone":  {mayRefuse, `try { tx(() => { put(); throw 1; }); } catch {} await tx(bad)`},
		"effects":      {mayRefuse, `await tx(async () => { cell.setTimer("t", 0); cell.start("t", idle, null); await bad(); })`},
		"thenable":     {mayRefuse, `await tx(() => ({ then(_, reject) { put(); reject(1); } }))`},
		"builder":      {mayRefuse, `await tx(() => (put(), { execute() {}, then: (_, reject) => reject(1) }))`},
		"sink":         {mayRefuse, `const sink = new WritableStream({ write() {} }); await tx(async () => { await new Blob(["a"]).stream().pipeTo(sink); await bad(); })`},
		"drizzle":      {mayRefuse, `await db.transaction(async (tx) => { await tx.insert(t).values({ v: 1 }); await tx.transaction(async (inner) => inner.rollback()); })`},
		"before":       {fails, `put(); await tx(bad)`},
		"after":        {fails, `await tx(bad).finally(put)`},
		"beside":       {fails, `const failing = tx(bad); put(); await failing`},
		"script":       {fails, `cell.sql.run("INSERT INTO t VALUES (1); SELECT 1"); await tx(bad)`},
		"brokenscript": {fails, `try { cell.sql.run("INSERT INTO t VALUES (1); nonsense"); } catch {} await tx(bad)`},
		"timer":        {fails, `cell.setTimer("t", 0); await tx(bad)`},
		"go":           {fails, `await tx(async () => { cell.go(idle, null); await bad(); })`},
		"kept":         {fails, `await tx(async () => put()); await tx(bad)`},
		"sidebyside":   {fails, `await Promise.allSettled([tx(bad), tx(async () => put())])`},
		"caught":       {fails, `await tx(async () => { put(); await tx(bad).catch(() => {}); })`},
		"rest":         {fails, `const rest = []; await tx(() => { rest.push(turn().then(put)); return Promise.reject(1); }).finally(() => rest[0])`},
		"restofsync":   {fails, `let rest; try { tx(() => { rest = (async () => { put(); await turn(); put(); })(); throw 1; }); } finally { await rest; }`},
		"restwithin":   {mayRefuse, `await tx(async () => { let rest; try { tx(() => { rest = turn().then(put); throw 1; }); } finally { await rest; } })`},
		"withinsync":   {fails, `let inner; try { tx(() => { inner = tx(async () => { put(); await turn(); put(); }); throw 1; }); } finally { await inner; }`},
	}
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		var code strings.Builder
		for name, c := range cases {
			code.WriteString(`if (name === "` + name + `") { ` + c[1] + "; }\n")
		}
		dir := tsapp.New(t, "drizzle-orm")
		tsapp.Write(dir, "src/index.ts", `import { setImmediate as turn } from "node:timers/promises";
			import { drizzle } from "drizzle-orm/durable-sqlite"; import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
			const t = sqliteTable("t", { v: integer() }), idle = () => {};
			const work = (task) => task.transact((cell) => cell.transactionSync(() => Promise.reject(1)).catch(() => {}));
			export default { migrations: ["CREATE TABLE t (v)"], tasks: { idle, work },
				onTimer: (_, __, cell) => cell.sql.run("INSERT INTO t VALUES ('timer')"),
				onResult: (_, result, cell) => cell.sql.run("INSERT INTO t VALUES (?)", result.ok ? "ok" : result.error.message),
				async fetch(request, cell) {
					const name = request.url.split("/").pop(), db = drizzle(cell), tx = (f) => cell.transactionSync(f);
					const put = () => cell.sql.run("INSERT INTO t VALUES (1)"), bad = async () => { put(); await turn(); throw new Error("on purpose"); };
					if (name === "rows") return Response.json(cell.sql.all("SELECT v FROM t").map((row) => row.v));
					if (name === "task") cell.start("t", work, null);
					if (name === "sound") await db.transaction(async (tx) => {
						await tx.insert(t).values({ v: 1 });
						await tx.transaction(async (inner) => { await inner.insert(t).values({ v: 2 }); });
					});
					try { `+code.String()+` } catch {}
					return new Response(null, { status: Number(await request.text()) });
				} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		for name, c := range cases {
			for status, want := range map[string]string{"409": c[0], "200": fails} {
				if got := Describe(<-r.Attempt(r.call(name, name, status))); !strings.HasPrefix(got, want) {
					t.Errorf("%s answers %s, and its client gets %s", name, status, got)
				}
			}
			r.Expect(r.call(name, "rows", ""), "200 []")
		}
		r.Expect(r.call("sound", "sound", "200"), "200")
		r.Expect(r.call("sound", "rows", ""), "200 [1,2]")
		r.Expect(r.call("task", "task", "200"), "200")
		testkit.Eventually(t, "the task's transaction has failed", func() bool {
			return strings.Contains(string(r.Expect(r.call("task", "rows", ""), "200").Body), "make the transaction's function synchronous")
		})
	})
}
