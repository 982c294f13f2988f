// A chat for the AI SDK's useChat, whose answer is a run: it streams, calls tools, waits for a person, and can be resumed.
//
//   POST /chat             the messages so far
//   GET  /chat/ID/stream   the answer under way, from its start
//   POST /reply            the person's reply to the tool "ask"
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { convertToModelMessages, streamText, UI_MESSAGE_STREAM_HEADERS } from "ai";
import type { ModelMessage, ToolResultPart, UIMessage, UIMessageChunk } from "ai";
import type { App, Run } from "sluice";
import { z } from "zod";

const service = process.env.MODEL_URL ?? "";
const model = createOpenAICompatible({ name: "mock", baseURL: service })("mock");

// They have no `execute`, since a step cannot contain another.
const takesText = { inputSchema: z.object({ text: z.string() }) };
const tools = { search: takesText, ask: takesText };

const write = (run: Run, chunk: UIMessageChunk) => run.write(JSON.stringify(chunk));

/** Streams one turn of the model from inside its step, so that a crash takes back just that turn's chunks. */
function think(run: Run, messages: ModelMessage[]) {
  return run.step("model", async ({ idempotencyKey, abortSignal }) => {
    const turn = streamText({ model, messages, tools, abortSignal, headers: { "Idempotency-Key": idempotencyKey } });
    for await (const chunk of turn.toUIMessageStream({ sendStart: false, sendFinish: false })) {
      await write(run, chunk);
    }
    return { said: (await turn.response).messages, calls: await turn.staticToolCalls };
  });
}

function search(run: Run, text: string): Promise<string> {
  return run.step("search", async ({ idempotencyKey, abortSignal }) => {
    const found = await fetch(`${service}/search`, {
      method: "POST",
      body: text,
      headers: { "Idempotency-Key": idempotencyKey },
      signal: abortSignal,
    });
    return found.text();
  });
}

async function answer(run: Run, chat: UIMessage[]): Promise<void> {
  const messages = await convertToModelMessages(chat);
  await write(run, { type: "start", messageId: `answer-${chat.length}` });
  for (;;) {
    const { said, calls } = await think(run, messages);
    if (calls.length === 0) {
      return write(run, { type: "finish" });
    }
    const results = calls.map(async ({ toolCallId, toolName, input }): Promise<ToolResultPart> => {
      const value = await (toolName === "ask" ? run.waitFor<string>("reply") : search(run, input.text));
      await write(run, { type: "tool-output-available", toolCallId, output: value });
      return { type: "tool-result", toolCallId, toolName, output: { type: "text", value } };
    });
    messages.push(...said, { role: "tool", content: await Promise.all(results) });
  }
}

export default {
  runs: { answer },
  async fetch(request, cell) {
    const { pathname } = new URL(request.url);
    if (pathname === "/reply") {
      cell.signalRun("answer", "reply", await request.text());
      return new Response();
    }
    if (!pathname.startsWith("/chat")) {
      return new Response(null, { status: 404 });
    }
    if (request.method === "POST") {
      cell.startRun("answer", answer, ((await request.json()) as { messages: UIMessage[] }).messages);
    } else if (!cell.runState("answer")) {
      return new Response(null, { status: 204 });
    }
    cell.followRun("answer");
    return new Response(null, { headers: UI_MESSAGE_STREAM_HEADERS });
  },
} satisfies App;
