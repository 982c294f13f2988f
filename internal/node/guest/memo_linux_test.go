package guest_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// withAccount serves an app whose handler has the given body. Its memos have one row, and an index has the same object.
func withAccount(t *testing.T, body string, test func(*testing.T, *rig)) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `
			const all = (cell, weigh) => cell.memo("all", () => cell.sql.all("SELECT n FROM account"), weigh);
			const first = (cell) => cell.memo("first", () => all(cell)[0]), wrapped = (cell) => cell.memo("wrapped", () => [first(cell)]);
			const add = (cell, account) => cell.sql.run("UPDATE account SET n = ?", ++account.n);
			const pay = (task) => task.transact((cell) => void add(cell, all(cell)[0]));
			export default { migrations: ["CREATE TABLE account (n); INSERT INTO account VALUES (0); CREATE TABLE other (n)"], tasks: { pay }, onResult() {},
				readOnly: (request) => request.headers.has("only-reads"),
				async fetch(request, cell) {
					const path = request.url.split("/").pop();
					if (path !== "balance") { `+body+` }
					return Response.json(cell.sql.get("SELECT n FROM account").n);
				} };`)
		r := emptyRig(t)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		test(t, r)
	})
}

func TestAMemoGoesWithASourceThatAnotherProcessHasTaken(t *testing.T) {
	withAccount(t, `if (path === "task") cell.start("t", pay, null); else add(cell, wrapped(cell)[0]);`, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "", ""), "200 1")
		r.Expect(r.call("a", "task", ""), "200 1")
		testkit.Eventually(t, "the task's write", func() bool { return string(r.Expect(r.call("a", "balance", ""), "200").Body) == "2" })
		r.Expect(r.call("a", "", ""), "200 3")
		r.Expect(r.call("a", "", ""), "200 4")
	})
}

func TestAHandlerGetsOneCopyOfAMemoThatIsTooLargeToKeep(t *testing.T) {
	withAccount(t, `const large = () => all(cell, () => 2 ** 40)[0];
		large().n++; await new Promise((resolve) => setTimeout(resolve, 20)); add(cell, large());`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "", ""), "200 2")
		r.Expect(r.call("a", "", ""), "200 4")
	})
}

func TestAnIndexThatClosesOverAMemoKeepsItsObjects(t *testing.T) {
	withAccount(t, `const source = () => cell.memo("built", () => (cell.memo("settings", () => 1), all(cell)))[0];
		if (path === "task") cell.start("t", pay, null);
		else if (path === "forget") cell.forget("settings");
		else { const held = source(), index = cell.memo("index", () => held); add(cell, path === "index" ? index : held); }`, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "index", ""), "200 1")
		r.Expect(r.call("a", "task", ""), "200 1")
		testkit.Eventually(t, "the task's write", func() bool { return string(r.Expect(r.call("a", "balance", ""), "200").Body) == "2" })
		for _, step := range [][2]string{{"index", "3"}, {"forget", "3"}, {"held", "4"}, {"index", "5"}} {
			r.Expect(r.call("a", step[0], ""), "200 "+step[1])
		}
	})
}

// A request may go to a spare guest. So each guest's first one loads the memos, and each has a new cell, so that no memo moves.
func TestAMemoDoesNotKeepAForgottenSourceInMemory(t *testing.T) {
	withAccount(t, `if (!globalThis.source) {
			cell.memo("small", () => { globalThis.source = new WeakRef(all(cell)); });
			cell.forget("all");
		} else {
			(await import("node:v8")).setFlagsFromString("--expose-gc");
			(await import("node:vm")).runInNewContext("gc")();
			return Response.json(!globalThis.source.deref());
		}`, func(t *testing.T, r *rig) {
		cells := 0
		testkit.Eventually(t, "the source is gone", func() bool {
			cells++
			return string(r.Expect(r.call(CellName(cells), "", ""), "200").Body) == "true"
		})
	})
}

func TestAnIndexKeepsItsEvictedSourceForTheRestOfTheHandler(t *testing.T) {
	withAccount(t, `const held = first(cell);
		if (path !== "load") {
			held.n++; cell.memo("large", () => 0, () => 2 ** 40);
			await new Promise((resolve) => setTimeout(resolve, 50));
			add(cell, all(cell)[0]);
		}`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "load", ""), "200 0")
		r.Expect(r.call("a", "", ""), "200 2")
	})
}

func TestAHandlerWithAMemoMayOnlyAnswerAfterAnUndoneSavepoint(t *testing.T) {
	withAccount(t, `const [how, then] = path.split("-"), held = first(cell), spoil = () => { held.n += 500; };
		add(cell, held);
		if (how === "sql") { cell.sql.run("SAVEPOINT s"); spoil(); cell.sql.run("ROLLBACK TO s; RELEASE s"); }
		else try { cell.transactionSync(() => { spoil(); throw new Error("on purpose"); }); } catch {}
		try {
			if (then === "write") add(cell, held);
			if (then === "script") cell.sql.run("SELECT 1; UPDATE account SET n = " + held.n);
			if (then === "memo") first(cell);
			if (then === "forget") { cell.forget("all"); cell.forget("first"); add(cell, first(cell)); }
			if (then === "timer") cell.setTimer("t", 2e12);
			if (then === "task") cell.go(pay, null);
		} catch {}
		if (then === "all") { cell.forgetAll(); add(cell, first(cell)); }`, func(_ *testing.T, r *rig) {
		for _, how := range []string{"sql", "sync"} {
			r.Expect(r.call(how, how+"-answer", ""), "200 1")
			for _, then := range []string{"write", "script", "memo", "forget", "timer", "task"} {
				r.Expect(r.call(how, how+"-"+then, ""), "500")
			}
			r.Expect(r.call(how, how+"-all", ""), "200 3")
			r.Expect(r.call(how, how+"-answer", ""), "200 4")
			r.Expect(r.call(how, how+"-answer", ""), "200 5")
		}
	})
}

func TestAnIndexThatClosesOverAMemoCannotSaveItsUndoneChange(t *testing.T) {
	withAccount(t, `const index = () => { const source = all(cell); return cell.memo("index", () => source[0]); };
		if (path !== "fee") try { cell.transactionSync(() => { all(cell)[0].n -= 500; throw new Error("overdrawn"); }); } catch {}
		if (path === "careful") cell.forgetAll();
		add(cell, index());`, func(_ *testing.T, r *rig) {
		for _, step := range [][2]string{{"fee", "200 1"}, {"careless", "500"}, {"fee", "200 2"}, {"careful", "200 3"}, {"fee", "200 4"}} {
			r.Expect(r.call("a", step[0], ""), step[1])
		}
	})
}

// The builder stands for Drizzle's, whose statement runs only when it is awaited.
func TestNoMemoKeepsTheChangeOfAStatementThatFailed(t *testing.T) {
	withAccount(t, `const held = first(cell), insert = () => cell.sql.run("INSERT INTO other (rowid) VALUES (1), (1)");
		const builder = { execute() {}, then: (resolve, reject) => (async () => insert())().then(resolve, reject) };
		try {
			if (path === "plain") { held.n += 500; insert(); }
			if (path === "argument") { held.n += 500; cell.sql.run("INSERT INTO other (rowid) VALUES (?)", undefined); }
			if (path.startsWith("builder")) await cell.transactionSync(() => { held.n += 500; return builder; });
		} catch {
			if (path !== "builder-and-write") return new Response(null, { status: 409 });
		}
		add(cell, held);`, func(_ *testing.T, r *rig) {
		for cell, status := range map[string]string{"plain": "409", "argument": "409", "builder": "409", "builder-and-write": "500"} {
			r.Expect(r.call(cell, "add", ""), "200 1")
			r.Expect(r.call(cell, cell, ""), status)
			r.Expect(r.call(cell, "add", ""), "200 2")
		}
	})
}

// Each read keeps its guest's thread until the other has begun, so they are in two guests.
func TestReadersInTwoGuestsEachLoadTheirMemosOnce(t *testing.T) {
	withAccount(t, `if (path === "make") return new Response();
		const fs = await import("node:fs"), [mine, other] = (await request.text()).split(" ");
		const meet = (step) => { fs.writeFileSync(mine + step, ""); while (!fs.existsSync(other + step)); };
		let loads = 0;
		for (let step = 0; step < 20; step++) {
			meet(step);
			cell.memo("counted", () => loads++);
			if (first(cell) !== all(cell)[0]) return new Response("another object");
		}
		return Response.json(loads);`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "make", ""), "200")
		one, two := r.Attempt(r.read("a", "", r.gate+"a "+r.gate+"b")), r.Attempt(r.read("a", "", r.gate+"b "+r.gate+"a"))
		r.ExpectFrom(one, "200 1")
		r.ExpectFrom(two, "200 1")
	})
}

func TestAMemoWhoseLoadHasForgottenAllIsKeptAndGuarded(t *testing.T) {
	withAccount(t, `const undo = (f) => { try { cell.transactionSync(() => { f(); throw new Error("on purpose"); }); } catch {} };
		const account = () => cell.memo("account", () => { undo(() => {}); cell.forgetAll(); return cell.sql.get("SELECT n FROM account"); });
		const held = account();
		if (path === "undo") undo(() => { held.n += 500; }); else add(cell, account());
		add(cell, held);`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "", ""), "200 2")
		r.Expect(r.call("b", "undo", ""), "500")
	})
}

func TestAReleaseThatSpeaksAnOlderVersionIsToldWhatToDo(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `export default { fetch() {} };`)
		const wire = "node_modules/sluice/dist/guest/wire.js"
		tsapp.Write(dir, wire, strings.Replace(string(Must(os.ReadFile(filepath.Join(dir, wire)))), "version = 3", "version = 2", 1))
		if _, err := start(t, nodeJS, dir, launch.Limits{MemoryBytes: 1 << 30}, new(printed)); err == nil || !strings.Contains(err.Error(), "sluice init --library") {
			t.Errorf("got %v", err)
		}
	})
}
