// A model that speaks OpenAI's protocol, with a service to search. It counts every call.
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

const wordMillis = 40;

type Plan = "search" | "ask" | "stop";

/** Each agent searches twice in each turn, until `ending` is set. It then asks its person, and stops. */
export class Model {
  url = "";
  ending = false;
  /** Has the key of each try of a call, under "AGENT TURN" or the text of a search. */
  readonly tries = new Map<string, string[]>();
  /** Has each agent's turns so far. */
  readonly plans = new Map<string, Plan[]>();
  /** Is when the latest second try of a call came. */
  lastRepeat = 0;
  readonly words: number;

  constructor(words: number) {
    this.words = words;
  }

  async start(): Promise<void> {
    const server = createServer({ noDelay: true }, (request, answer) => {
      const key = String(request.headers["idempotency-key"]);
      text(request).then(
        async (body) => (request.url === "/search" ? this.#search(key, body, answer) : this.#think(key, body, answer)),
        () => undefined, // Its node has died.
      );
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  #note(call: string, key: string): void {
    if (this.tries.has(call)) {
      this.lastRepeat = Date.now();
    }
    this.tries.set(call, [...(this.tries.get(call) ?? []), key]);
  }

  #search(key: string, query: string, answer: ServerResponse): ServerResponse {
    this.#note(query, key);
    return answer.end(`found ${query}`);
  }

  /** Each word has the time at which it was said. */
  async #think(key: string, body: string, answer: ServerResponse): Promise<void> {
    const { messages } = JSON.parse(body) as { messages: { role: string; content: string }[] };
    const [agent, turn] = [messages[0]?.content ?? "", messages.filter(({ role }) => role === "assistant").length];
    const plans = this.plans.get(agent) ?? [];
    const plan = (plans[turn] ??= plans.includes("ask") ? "stop" : this.ending ? "ask" : "search");
    this.plans.set(agent, plans);
    this.#note(`${agent} ${turn}`, key);
    const send = (choice: object) => answer.write(`data: ${JSON.stringify({ choices: [choice] })}\n\n`);
    answer.writeHead(200, { "content-type": "text/event-stream" });
    for (let word = 0; word < this.words; word++) {
      send({ delta: { content: `${turn}.${word}@${Date.now()} ` } });
      await setTimeout(wordMillis);
    }
    for (const [index, id] of callsOf(agent, turn, plan).entries()) {
      send({ delta: { tool_calls: [{ index, id, type: "function", function: { name: plan, arguments: JSON.stringify({ text: id }) } }] } });
    }
    send({ delta: {}, finish_reason: plan === "stop" ? "stop" : "tool_calls" });
    answer.end("data: [DONE]\n\n");
  }

  /** Returns the words and the tools' results that an agent's answer must have. */
  expected(agent: string): string[] {
    return (this.plans.get(agent) ?? []).flatMap((plan, turn) => [
      Array.from({ length: this.words }, (_, word) => `${turn}.${word} `).join(""),
      ...callsOf(agent, turn, plan).map((id) => (plan === "ask" ? "yes" : `found ${id}`)),
    ]);
  }
}

function callsOf(agent: string, turn: number, plan: Plan): string[] {
  return { search: ["a", "b"], ask: ["a"], stop: [] }[plan].map((which) => `${agent} ${turn}${which}`);
}
