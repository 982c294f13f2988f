package guest_test

import (
	"testing"

	"sluice.dev/sluice/internal/node/guest"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// withFetch serves an app whose handler has the given body, and whose cells have one table.
func withFetch(t *testing.T, body string, test func(*testing.T, *rig)) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", `export default { migrations: ["CREATE TABLE t (v)"], async fetch(request, cell) {
			const path = request.url.split("/").pop(), put = () => cell.sql.run("INSERT INTO t VALUES (1)");
			`+body+`
			return Response.json(cell.sql.all("SELECT v FROM t").length);
		} };`)
		r := emptyRig(t)
		config := configOf(nodeJS, dir, r.Limits, &r.output)
		config.Spares = false // So all events are in one guest.
		test(t, r.serving(Must(guest.Start(t.Context(), config))))
	})
}

func TestWorkThatIsLostAfterItsHandlerCountsAsAnError(t *testing.T) {
	withFetch(t, `const later = (f) => setTimeout(async () => { try { await f(); } catch (e) { if (path === "uncaught") throw e; } finally { console.log("tried", path); } }, 20);
		if (path !== "rows") later(path === "ask" ? () => cell.ask("b", "") : path === "send" ? () => cell.broadcast("") : put);
		if (path === "failed") throw new Error("on purpose");`, func(t *testing.T, r *rig) {
		// A handler that has failed is counted once, and a question is no work.
		for _, c := range []struct {
			path, answer string
			errors       uint64
		}{{"ask", "200", 0}, {"failed", "500", 1}, {"caught", "200", 2}, {"uncaught", "200", 3}, {"send", "200", 4}} {
			r.Expect(r.call(c.path, c.path, ""), c.answer)
			r.awaitOutput("tried " + c.path)
			r.Expect(r.call(c.path, "rows", ""), "200 0")
			Eventually(t, c.path+" is counted", func() bool { return r.Kernel.Traffic().Errors == c.errors })
		}
		r.awaitOutput(`msg="work was lost: the app used a cell after its handler had returned" cell=caught`)
		r.awaitOutput("index.ts:2")
		if r.awaitFault(); r.count("guest_faults_total", "") != 3 {
			t.Errorf("%v faults were counted", r.count("guest_faults_total", ""))
		}
	})
}

func TestAHandlerRunsAgainIfItsTimerHasRunAnothersCallback(t *testing.T) {
	withFetch(t, `const batch = (globalThis.batch ??= []), wait = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
		if (path === "bob") batch.push(() => { throw new Error("bob's card"); });
		if (path === "own") setTimeout(() => { throw new Error("on purpose"); });
		if (path === "alice") setTimeout(() => batch.shift()?.());
		if (path === "alice" || path === "own") { put(); await wait(20); }`, func(t *testing.T, r *rig) {
		r.Expect(r.call("bob", "bob", ""), "200 0")
		r.Expect(r.call("alice", "alice", ""), "200 1")
		if r.awaitOutput("bob's card"); r.output.has(`card" cell=`) {
			t.Error("a line about bob is logged as alice's")
		}
		r.awaitOutput(" anyCell=true\n") // Every purge erases such a line.
		r.Expect(r.call("own", "own", ""), "500")
		r.Expect(r.call("own", "rows", ""), "200 0")
		if reruns := r.count("guest_reruns_total", ""); reruns != 2 {
			t.Errorf("there were %v reruns", reruns)
		}
	})
}

func TestAHandlerRunsAgainIfAnothersErrorHasTakenItsCallback(t *testing.T) {
	withFetch(t, `const answerAll = () => { for (const answer of globalThis.batch.splice(0)) answer(); };
		if (path === "bob") globalThis.batch = [() => { throw new Error("bob's card"); }];
		if (path === "carol") { put(); await new Promise((resolve) => { globalThis.batch.push(resolve); console.log("waiting"); if (globalThis.answered) answerAll(); }); }
		if (path === "tick") setTimeout(() => { globalThis.answered = true; answerAll(); }, 20);`, func(_ *testing.T, r *rig) {
		r.Expect(r.call("bob", "bob", ""), "200 0")
		carol := r.Attempt(r.call("carol", "carol", ""))
		r.awaitOutput("waiting")
		r.Expect(r.call("bob", "tick", ""), "200 0")
		r.ExpectFrom(carol, "200 1")
	})
}
