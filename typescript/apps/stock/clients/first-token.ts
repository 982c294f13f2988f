// Measures how much later a stream's first token comes through a cluster than from the model itself. It needs `sluice` on the PATH or in $SLUICE.
import { mkdtempSync, rmSync, symlinkSync, writeFileSync, cpSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { execFileSync } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { startFleet } from "../../../src/testing.js";
import { chat, startModel } from "./model.js";

const [warmUps, rounds, thinkingMillis] = [20, 200, 30];
const model = await startModel();

const dir = mkdtempSync(join(tmpdir(), "first-token"));
cpSync(new URL("../src", import.meta.url), join(dir, "src"), { recursive: true });
writeFileSync(join(dir, "package.json"), `{"type": "module"}`);
writeFileSync(join(dir, "fleet.yaml"), `name: stock\nenv: {MODEL_URL: "${model.url}"}\n`);
execFileSync(process.env.SLUICE ?? "sluice", ["init", "--library"], { cwd: dir });
execFileSync("npm", ["install", "--offline", "--no-audit", "./third_party/sluice.tgz"], { cwd: dir });
for (const name of ["ai", "@ai-sdk", "@modelcontextprotocol", "zod"]) {
  symlinkSync(new URL(`../../../node_modules/${name}`, import.meta.url), join(dir, "node_modules", name));
}
const fleet = await startFleet(dir);

/** Returns the time from a request until its first token, less the time for which the model thought. */
async function time(prompt: string, tokens: AsyncGenerator): Promise<number> {
  const [called, asked] = [model.called(prompt), performance.now()];
  const first = tokens.next();
  const call = await called;
  const heard = performance.now();
  await setTimeout(thinkingMillis);
  const said = performance.now();
  call.say("first");
  await first;
  const took = performance.now() - asked - (said - heard);
  call.end();
  while (!(await tokens.next()).done);
  return took;
}

async function* direct(content: string): AsyncGenerator {
  yield* (await fetch(model.url, { method: "POST", body: JSON.stringify({ messages: [{ content }] }) })).body ?? [];
}

const extra: number[] = [];
for (let round = 0; round < warmUps + rounds; round++) {
  extra.push((await time("cell", chat(`${fleet.url}/cell${round % 10}/chat`, "cell"))) - (await time("model", direct("model"))));
}
const sorted = extra.slice(warmUps).sort((a, b) => a - b);
const [first, median, p99] = [extra[0], sorted[rounds / 2], sorted[rounds * 0.99]].map((millis) => millis?.toFixed(1) ?? "");
console.log(
  `the first token came later than the model's own by ${first} ms in a new process, and then ${p99} ms at p99 and ${median} ms at the median`,
);
await fleet.stop();
rmSync(dir, { recursive: true });
