// An agent that answers questions about the document. MODEL_URL takes a prompt as plain text, and streams a text back.
import type { Cell, Run } from "sluice";
import { documentOf } from "./document.js";

const maxQuestion = 4000;
const maxExcerpt = 20_000;

/** Runs outside any transaction, so people go on typing. In a rollout the old release finishes the call, and after a crash it is made again. */
export async function answer(run: Run, prompt: string): Promise<void> {
  await run.step("call the model", async ({ idempotencyKey, abortSignal }) => {
    const headers = { "Idempotency-Key": idempotencyKey };
    const reply = await fetch(process.env.MODEL_URL ?? "", { method: "POST", headers, body: prompt, signal: abortSignal });
    if (!reply.ok || !reply.body) {
      throw new Error(`the model answered ${reply.status}`);
    }
    for await (const words of reply.body.pipeThrough(new TextDecoderStream())) {
      await run.write(words);
    }
  });
}

export function ask(cell: Cell, question: string): Response {
  if (!question || question.length > maxQuestion) {
    return new Response(`a question has 1 to ${maxQuestion} characters`, { status: 400 });
  }
  const id = Number(cell.sql.run("INSERT INTO questions (text) VALUES (?)", question).lastInsertRowid);
  cell.startRun(String(id), answer, `${question}\n\n${documentOf(cell).getText("text").toString().slice(0, maxExcerpt)}`);
  return Response.json({ id }, { status: 201 });
}

/** Streams the words of an answer that come after those that the client has had. */
export function followAnswer(cell: Cell, id: string, after: string | null): Response {
  if (!cell.runState(id)) {
    return new Response("there is no such question", { status: 404 });
  }
  cell.followRun(id, { after });
  return new Response();
}
