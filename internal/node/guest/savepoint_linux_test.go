package guest_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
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
		"idle":         {mayRefuse, `cell.sql.run("DELETE FROM t"); cell.sql.all("UPDATE t SET v = 2 RETURNING v"); await tx(bad)`},
		"failedread":   {mayRefuse, `for (const sql of ["nonsense", "SELECT json('{')"]) try { cell.sql.all(sql); } catch {} await tx(bad)`},
		"failedwrite":  {mayRefuse, `try { cell.sql.run("INSERT INTO t (rowid) VALUES (1), (1)"); } catch {} await tx(bad)`},
		"orfail":       {fails, `try { cell.sql.run("INSERT OR FAIL INTO t (rowid) VALUES (1), (1)"); } catch {} await tx(bad)`},
		"firstrow":     {fails, `cell.sql.get("INSERT INTO t VALUES (1) RETURNING v"); await tx(bad)`},
		"table":        {fails, `cell.sql.run("CREATE TABLE u (v)"); await tx(bad)`},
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

// order is one way to sell an item, after some turns of the event loop.
type order struct {
	Way   string `json:"way"`
	Turns int    `json:"turns"`
}

// Orders of every kind run one after another, or side by side. Either the request fails whole, or each item was sold once.
func TestTransactionsThatOverlapTakeTurnsOrAreRefused(t *testing.T) {
	const stock = 2
	ways := []string{"async", "sync", "builder", "nested", "plain"}
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t, "drizzle-orm")
		tsapp.Write(dir, "src/index.ts", `import { setImmediate as turn } from "node:timers/promises";
			import { drizzle } from "drizzle-orm/durable-sqlite"; import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
			const stock = sqliteTable("stock", { n: integer() });
			export default { migrations: ["CREATE TABLE stock (n); INSERT INTO stock VALUES (`+fmt.Sprint(stock)+`)"],
				async fetch(request, cell) {
					const how = request.url.split("/").pop(), db = drizzle(cell), left = () => db.select().from(stock).get().n;
					if (how === "left") return Response.json(left());
					let sold = 0;
					const take = (n) => (n > 0 && sold++, db.update(stock).set({ n: Math.max(n - 1, 0) }));
					const slowly = async () => { const n = left(); await turn(); await take(n); };
					const ways = {
						async: () => db.transaction(slowly),
						sync: () => db.transaction(() => take(left()).run()),
						builder: () => db.transaction(() => take(left())),
						nested: () => db.transaction(async (tx) => { await turn(); await tx.transaction(slowly); }),
						plain: () => take(left()).run(),
					};
					const place = async ({ way, turns }) => { while (turns-- > 0) await turn(); await ways[way](); };
					const orders = await request.json();
					if (how === "together") await Promise.allSettled(orders.map(place));
					else for (const order of orders) await place(order);
					return Response.json(sold);
				} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		random, outcomes := rand.New(rand.NewPCG(1, 2)), map[string]int{}
		for round := range 120 {
			cell, how, orders := CellName(round), []string{"together", "together", "inturn"}[round%3], make([]order, 2+random.IntN(2))
			for i := range orders {
				orders[i] = order{ways[random.IntN(len(ways))], random.IntN(3)}
			}
			got := Describe(<-r.Attempt(r.call(cell, how, string(Must(json.Marshal(orders))))))
			left := string(r.Expect(r.call(cell, "left", ""), "200").Body)
			soldOut, refused := got == fmt.Sprint("200 ", stock) && left == "0", strings.HasPrefix(got, "500") && left == fmt.Sprint(stock)
			if !soldOut && (!refused || how == "inturn") {
				t.Errorf("%v, %s: the answer is %s, and %s are left", orders, how, got, left)
			}
			outcomes[how+got[:3]]++
		}
		if outcomes["together200"] == 0 || outcomes["together500"] == 0 {
			t.Errorf("the outcomes are %v", outcomes)
		}
	})
}
