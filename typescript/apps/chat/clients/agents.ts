// Stock chat clients follow their agents through deploys and a killed node. It prints a line for each thing that it needs done, and reads one when that is.
// The argument is the least number of seconds for which the agents work. Its figures go to standard error.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { Model } from "./model.js";
import { Page } from "./page.js";

const seconds = Number(process.argv[2]);
const replies = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function have(done: string): Promise<string> {
  console.log(done);
  return String((await replies.next()).value);
}

async function until(done: () => boolean): Promise<void> {
  while (!done()) {
    await setTimeout(20);
  }
}

const model = new Model(seconds > 0 ? 100 : 10);
await model.start();
const url = await have(`start ${model.url}`);
const names = Array.from({ length: seconds > 0 ? 20 : 6 }, (_, i) => `agent${i}`);
const pages = new Map(names.map((name) => [name, new Page(`${url}/${name}/chat`)]));
const answers = [...pages].map(([name, page]) => page.follow(page.sendMessage({ text: name })));

/** Returns once every page has had a new word, with the calls that have been repeated so far. */
async function report(what: string): Promise<string[]> {
  const since = Date.now();
  await until(() => [...pages.values()].every((page) => page.newestWord > since));
  const stall = Math.max(...[...pages.values()].map((page) => page.longestStall));
  const repeats = [...model.tries].flatMap(([call, keys]) => keys.slice(1).map(() => call));
  console.error(`${what}: the longest stall was ${stall.toFixed(0)} ms, and ${repeats.length} of ${model.tries.size} calls have been repeated`);
  pages.forEach((page) => (page.longestStall = 0));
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
    // A page's stall also has the time in which this one process reads the answers again, for all pages that got "restart".
    console.error(`the last repeat reached the model ${model.lastRepeat - done} ms after the ${event}`);
  }
  assert.ok(event === "kill" || repeats.length === 0, `a deploy has repeated ${repeats.join()}`);
}

model.ending = true;
for (const [name, page] of pages) {
  await until(() => page.isAsked);
  const reloaded = new Page(`${url}/${name}/chat`);
  const resumed = reloaded.follow(reloaded.resumeStream());
  await until(() => reloaded.isAsked);
  assert.equal((await fetch(`${url}/${name}/reply`, { method: "POST", body: "yes" })).status, 200);
  await resumed;
  assert.deepEqual(reloaded.shown, model.expected(name));
}
await Promise.all(answers);
for (const [name, page] of pages) {
  assert.deepEqual(page.shown, model.expected(name));
  const calls = [...model.tries].filter(([call]) => call.startsWith(`${name} `)).map(([, keys]) => keys);
  assert.equal(new Set(calls.flat()).size, calls.length, `the keys of ${name} are not one for each call`);
  assert.ok(calls.flat().length <= calls.length + 1, `the kill has repeated more than one call of ${name}`);
}
console.error(`all ${pages.size} agents have finished, and their pages show each word once`);
process.exit(0);
