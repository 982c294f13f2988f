// A model that speaks OpenAI's protocol, and the AI SDK's own chat client.
import { EventEmitter, once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { DefaultChatTransport, type UIMessage } from "ai";

/** One call of the model, which says only what its owner has it say. */
export class Call {
  readonly #answer: ServerResponse;
  readonly closed: Promise<unknown>;

  constructor(answer: ServerResponse) {
    this.#answer = answer.writeHead(200, { "content-type": "text/event-stream" });
    this.closed = once(answer, "close");
  }

  say(content: string): void {
    this.#answer.write(`data: ${JSON.stringify({ choices: [{ delta: { content } }] })}\n\n`);
  }

  end(): void {
    this.#answer.end(`data: ${JSON.stringify({ choices: [{ delta: {}, finish_reason: "stop" }] })}\n\ndata: [DONE]\n\n`);
  }
}

export interface Model {
  readonly url: string;
  /** Those of all calls so far. */
  readonly prompts: string[];
  /** Resolves to the next call with that prompt. */
  called(prompt: string): Promise<Call>;
}

export async function startModel(): Promise<Model> {
  const [calls, prompts] = [new EventEmitter(), new Array<string>()];
  const server = createServer({ noDelay: true }, (request, answer) => {
    void json(request).then((body) => {
      const prompt = (body as { messages: { content: string }[] }).messages[0]?.content ?? "";
      prompts.push(prompt);
      calls.emit(prompt, new Call(answer));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.unref();
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { url, prompts, called: async (prompt) => ((await once(calls, prompt)) as [Call])[0] };
}

/** Yields the tokens of an answer, through the transport that `useChat` uses. */
export async function* chat(api: string, text: string): AsyncGenerator<string, void> {
  const messages: UIMessage[] = [{ id: "1", role: "user", parts: [{ type: "text", text }] }];
  const transport = new DefaultChatTransport({ api });
  const chunks = await transport.sendMessages({ trigger: "submit-message", chatId: "1", messageId: undefined, messages, abortSignal: undefined });
  for await (const chunk of chunks) {
    if (chunk.type === "text-delta") {
      yield chunk.delta;
    } else if (chunk.type === "error") {
      throw new Error(chunk.errorText);
    }
  }
}
