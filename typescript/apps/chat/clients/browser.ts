// One person's browser, which sends the agent's name to its chat and follows the answer. It is a process of its own, since a page
// that reads a long answer again would otherwise hold up the other pages and the model. It answers each of its parent's questions.
import assert from "node:assert/strict";
import { on } from "node:events";
import { setTimeout } from "node:timers/promises";
import { Page } from "./page.js";

/** With a time, it asks for the longest stall up to a word that was said later. "reply" asks what two pages show once the person has replied. */
export type Question = number | "reply";

const [url = "", name = ""] = process.argv.slice(2);
process.on("disconnect", () => process.exit(0));
const page = new Page(`${url}/${name}/chat`);
const answer = page.follow(page.sendMessage({ text: name }));

async function until(done: () => boolean): Promise<void> {
  while (!done()) {
    await setTimeout(20);
  }
}

async function takeStall(since: number): Promise<number> {
  await until(() => page.newestWord > since);
  const stall = page.longestStall;
  page.longestStall = 0;
  return stall;
}

async function reply(): Promise<unknown[][]> {
  await until(() => page.isAsked);
  const reloaded = new Page(`${url}/${name}/chat`);
  const resumed = reloaded.follow(reloaded.resumeStream());
  await until(() => reloaded.isAsked);
  assert.equal((await fetch(`${url}/${name}/reply`, { method: "POST", body: "yes" })).status, 200);
  await Promise.all([answer, resumed]);
  return [page.shown, reloaded.shown];
}

const questions = on(process, "message") as AsyncIterable<[Question]>;
process.send?.("ready");
for await (const [question] of questions) {
  process.send?.(await (question === "reply" ? reply() : takeStall(question)));
}
