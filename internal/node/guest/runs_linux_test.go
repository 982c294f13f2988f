package guest_test

import (
	"fmt"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const running = `const note = (cell, text) => cell.sql.run("INSERT INTO log VALUES (?)", text).changes;
const aborted = (signal, what) => new Promise((resolve) => { console.log(what + " begins"); signal.onabort = () => resolve(console.log(what + " aborted")); });
const runs = {
	async values(run) {
		const [date, bytes] = await Promise.all([run.step("a", () => new Date(7)), run.step("b", () => Buffer.from("hi"))]);
		const undone = await run.transact("c", (cell) => { note(cell, "undone"); throw new Error("no"); }).catch((error) => error.code + " " + error.message);
		await run.sleep("d", 1);
		void run.transact("e", (cell) => note(cell, [date.getTime(), bytes, undone, run.id].join()));
	},
	async beside(run) {
		// The second call is made while the first step's function runs.
		let begin, end;
		const [begun, ended] = [new Promise((resolve) => (begin = resolve)), new Promise((resolve) => (end = resolve))];
		const second = begun.then(() => { end(1); return run.step("b", () => 2); });
		const sum = await Promise.all([run.step("a", () => (begin(), ended)).finally(begin), second]);
		await run.sleep("c", 1);
		await run.transact("d", (cell) => note(cell, sum.join()));
	},
	throws() { throw new Error("on purpose"); },
	typo: (run) => run.nothing(),
	typoInside: (run) => run.transact("a", (cell) => cell.nothing()),
	typoOfNodes: () => Buffer.from(undefined),
	typoOfAClass() { throw new (class extends TypeError { name = "Invalid"; })("no"); },
	quotedTypo() { throw new Error("TypeError: quoted"); },
	typoInAStep: (run) => run.step("a", (step) => step.nothing()),
	typoInTheFirst: (run) => Promise.all([run.step("a", (step) => step.nothing()), run.step("b", () => 1)]),
	async typoSettled(run) { await Promise.allSettled([run.step("a", (step) => step.nothing()), run.step("b", () => 1)]); },
	async typoCaught(run) {
		await run.step("a", (step) => step.nothing()).catch(() => {});
		await run.sleep("b", 1);
		await run.step("c", (step) => step.nothing()).catch(() => {});
	},
	offline: (run) => run.step("a", () => { throw new TypeError("fetch failed"); }),
	unhandled: (run) => run.step("a", () => new Promise(() => void Promise.reject(new Error("lost")))),
	race: (run) => Promise.race([run.sleep("a", 1).then(() => 1), run.waitFor("b")]).catch(() => {}),
	lateRace: (run) => Promise.any(["a", "b"].map((name) => run.step(name, () => 1).then(() => run.waitFor(name)))),
	timerRace: (run) => Promise.race([run.waitFor("a"), new Promise((resolve) => setTimeout(resolve, 60_000))]),
	slowEntrants: (run) => Promise.race(["a", "b"].map(async (name) => run.waitFor(await name))),
	abortable: (run) => Promise.race([run.step("a", () => 1).then(() => run.sleep("b", 1)), new Promise(() => {})]),
	async noRace(run) {
		await Promise.race([run.step("a", () => Promise.race([1, 2])), run.step("b", () => 1)]);
		await Promise.all([run.sleep("c", 1), run.sleep("d", 1)]);
	},
	async writesBeside(run) {
		let begin, end;
		const [begun, ended] = [new Promise((resolve) => (begin = resolve)), new Promise((resolve) => (end = resolve))];
		const written = begun.then(() => { const written = run.write("chunk"); end(); return written; }).catch((error) => error.message);
		await run.step("a", () => (begin(), ended));
		throw new Error(await written);
	},
	unsavable: (run) => run.step("a", () => () => 1),
	async blocks(run) {
		await run.step("a", ({ abortSignal }) => aborted(abortSignal, "the step")).finally(() => console.log("went on"));
	},
};
const task = ({ abortSignal }) => aborted(abortSignal, "the task");
export default {
	migrations: ["CREATE TABLE log (text)"],
	runs,
	tasks: { task },
	onResult: (name, result, cell) => note(cell, result.error.code),
	fetch(request, cell) {
		const verb = request.url.split("/").pop();
		if (verb === "start") cell.startRun("r", runs[cell.name], undefined);
		if (verb === "task") cell.start("t", task, undefined);
		if (verb === "cancel") cell.cancelRun("r"), cell.cancelTask("t");
		return new Response(cell.sql.get("SELECT coalesce(group_concat(text, ' '), '') AS all_ FROM log").all_);
	},
};`

func TestHowRunsEndInAGuest(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir, r := tsapp.New(t), emptyRig(t, WithGrace)
		tsapp.Write(dir, "src/index.ts", running)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		awaitRun := func(cell, want string) {
			Eventually(t, cell+" is "+want, func() bool {
				run := Must(r.Operator.ListRuns(t.Context(), cellops.Target{Cell: cell})).Runs[0]
				return strings.HasPrefix(fmt.Sprint(run.State, " ", run.Entries, " ", run.Reason), want)
			})
		}
		for cell, want := range map[string]string{
			"values": "done 5", "beside": "done 4", "throws": "failed 0 on purpose", "typo": "stuck 0", "typoInside": "stuck 0", "unsavable": "failed 1 SluiceError: () => 1 could not be cloned",
			"typoOfNodes": "stuck 0", "typoOfAClass": "stuck 0", "quotedTypo": "failed 0", "typoInAStep": `stuck 0 step "a"`, "typoCaught": "done 3", "offline": "failed 1",
			"unhandled": `stuck 0 run "unhandled" keeps being lost`, "race": "stuck 0", "lateRace": "stuck 1", "noRace": "done 4", "writesBeside": "failed 1 a replay would drop",
			"typoInTheFirst": `stuck 0 step "a"`, "typoSettled": "done 2", "timerRace": "stuck 0", "slowEntrants": "stuck 0", "abortable": "done 2",
		} {
			r.Expect(r.Request(cell, "/start"), "200")
			awaitRun(cell, want)
		}
		r.Expect(r.Request("values", "/log"), "200 7,hi,step-failed no,r")
		r.Expect(r.Request("beside", "/log"), "200 1,2")

		r.Expect(r.Request("blocks", "/start"), "200")
		r.Expect(r.Request("blocks", "/task"), "200")
		r.awaitOutput("the step begins")
		r.awaitOutput("the task begins")
		r.Expect(r.Request("blocks", "/cancel"), "200")
		r.awaitOutput("the step aborted")
		r.awaitOutput("the task aborted")
		awaitRun("blocks", "cancelled 0")
		Eventually(t, "onResult has run", func() bool { return Describe(<-r.Attempt(r.Request("blocks", "/log"))) == "200 task-cancelled" })
		if r.output.has("went on") {
			t.Error("a cancelled run has gone on")
		}
	})
}
