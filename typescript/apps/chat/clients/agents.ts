// Stock chat clients follow their agents through deploys and a killed node. It prints a line for each thing that it needs done, and reads one when that is.
// The argument is the least number of seconds for which the agents work. Its figures go to standard error.
import assert from "node:assert/strict";
import { fork, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import type { Question } from "./browser.js";
import { Model } from "./model.js";

const seconds = Number(process.argv[2]);
const replies = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function have(done: string): Promise<string> {
  console.log(done);
  return String((await replies.next()).value);
}

async function open(url: string, name: string): Promise<[string, ChildProcess]> {
  const browser = fork(new URL("browser.ts", import.meta.url), [url, name], { stdio: ["ignore", "ignore", "inherit", "ipc"] });
  browser.on("exit", () => assert.fail(`the browser of ${name} has ended`));
  await once(browser, "message");
  return [name, browser];
}

async function ask(browser: ChildProcess, question: Question): Promise<unknown> {
  browser.send(question);
  return (await once(browser, "message"))[0];
}

const model = new Model(seconds > 0 ? 100 : 10);
await model.start();
const url = await have(`start ${model.url}`);
const began = Date.now();
const browsers = new Map(await Promise.all(Array.from({ length: seconds > 0 ? 20 : 6 }, (_, i) => open(url, `agent${i}`))));
const figures: string[] = [];
process.on("exit", () => {
  console.error(figures.join("\n"));
});

/** Returns once every page has had a new word, with the calls that have been repeated so far. */
async function report(what: string): Promise<string[]> {
  const since = Date.now();
  const stalls = (await Promise.all([...browsers.values()].map((browser) => ask(browser, since)))) as number[];
  const repeats = [...model.tries].flatMap(([call, keys]) => keys.slice(1).map(() => call));
  figures.push(
    `${what}: the longest stall was ${Math.max(...stalls).toFixed(0)} ms, and ${repeats.length} of ${model.tries.size} calls have been repeated`,
  );
  return repeats;
}

await report("at the start");
for (const event of seconds > 0 ? ["deploy", "deploy", "kill"] : ["deploy", "kill"]) {
  await setTimeout((seconds * 1000) / 4);
  await have(event);
  const done = Date.now();
  await setTimeout(seconds > 0 && event === "kill" ? (seconds * 1000) / 4 : 0);
  const repeats = await report(`after a ${event}`);
  if (repeats.length > 0) {
    // A page's stall also has the time in which it reads its whole answer again, after "restart".
    figures.push(`the last repeat reached the model ${model.lastRepeat - done} ms after the ${event}`);
  }
  assert.ok(event === "kill" || repeats.length === 0, `a deploy has repeated ${repeats.join()}`);
}

model.ending = true;
for (const [name, browser] of browsers) {
  assert.deepEqual(await ask(browser, "reply"), [model.expected(name), model.expected(name)]);
}
for (const name of browsers.keys()) {
  const calls = [...model.tries].filter(([call]) => call.startsWith(`${name} `)).map(([, keys]) => keys);
  assert.equal(new Set(calls.flat()).size, calls.length, `the keys of ${name} are not one for each call`);
  assert.ok(calls.flat().length <= calls.length + 1, `the kill has repeated more than one call of ${name}`);
}
const repeated = [...model.tries.values()].flat().length - model.tries.size;
figures.push(
  `all ${browsers.size} agents have finished after ${((Date.now() - began) / 1000).toFixed(0)} s, and their pages show each word once`,
  `${repeated} of ${model.tries.size} calls were repeated, each with its key`,
);
process.exit(0);
