#!/usr/bin/env python3
"""LEAK3's remainder. Tasks share a library that gathers calls, and answers them all from one timer. Alice's task starts that timer, gets its answer, and goes on with other work.
Bob's callback then throws. Alice's sound task must not fail. CONTROL=1 gives each call a timer of its own."""
from rig import *
c = Cluster(18100, '--hosts', '1')
c.fleet(tsapp('''
import { setTimeout as sleep } from "node:timers/promises";
import type { App, Task } from "sluice";
const batchSize = %d;
let gathering: (() => void)[] = [];
function lookUp(query: string, done: (reply: string) => void) {
  const batch = gathering;
  if (batch.push(() => done(query)) === batchSize) gathering = [];
  if (batch.length > 1) return;
  const timer = setInterval(() => {
    if (batch.length < batchSize) return;
    clearInterval(timer);
    for (const answer of batch) answer();
  }, 20);
}
async function charge(_task: Task, card: string) {
  await new Promise((resolve) => lookUp(card, (reply) => {
    if (reply !== "good") throw new Error(`declined: ${reply}`);
    resolve(reply);
  }));
  return sleep(3000, "charged");
}
export default {
  migrations: ["CREATE TABLE results (text TEXT)"],
  tasks: { charge },
  async fetch(request, cell) {
    if (request.method === "POST") cell.start("charge", charge, await request.text());
    return Response.json(cell.sql.all("SELECT text FROM results").map((row) => row.text));
  },
  onResult(_name, result, cell) {
    cell.sql.run("INSERT INTO results VALUES (?)", result.ok ? result.value.toString() : result.error.message);
  },
} satisfies App;
''' % (1 if CONTROL else 2)), nodes=1, limits={'cores': 2})
for cell, card in ('alice', 'good'), ('bob', "bob's card 4242"): assert c.req('POST', f'/{cell}/', card)[0] == 200; time.sleep(1)
alice = until(lambda: c.get('/alice/'), 30); assert alice, 'the two tasks did not meet in one batch'
verdict(alice == ['charged'], f"alice's result is {alice}, and bob's {c.get('/bob/')}")
