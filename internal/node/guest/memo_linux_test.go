package guest_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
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

func TestARollbackReloadsAMemoWhoseLoadMissedTheTable(t *testing.T) {
	withAccount(t, `const lazy = () => { const m = cell.memo("lazy", () => (cell.sql.all("SELECT n FROM other"), {})); return (m.account ??= cell.sql.get("SELECT n FROM account")); };
		lazy();
		cell.sql.run("SAVEPOINT s"); add(cell, lazy()); cell.sql.run("ROLLBACK TO s"); cell.sql.run("RELEASE s");
		add(cell, lazy());`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "", ""), "200 1")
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

func TestDATA61AnUnrelatedSavepointLeavesTheHandlerItsMemo(t *testing.T) {
	withAccount(t, `const held = first(cell), write = () => cell.sql.run("INSERT INTO other VALUES (1)");
		if (path === "sql") { cell.sql.run("SAVEPOINT s"); write(); cell.sql.run("ROLLBACK TO s"); cell.sql.run("RELEASE s"); }
		else try { cell.transactionSync(() => { write(); throw new Error("on purpose"); }); } catch {}
		add(cell, first(cell)); add(cell, held);`, func(t *testing.T, r *rig) {
		sql, sync := string(r.Expect(r.call("a", "sql", ""), "200").Body), string(r.Expect(r.call("b", "sync", ""), "200").Body)
		testkit.KnownIssue(t, sql != "2" || sync != "2", "two deposits leave %s after a ROLLBACK TO, and %s after a transactionSync", sql, sync)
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
