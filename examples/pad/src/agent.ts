// An agent that answers questions about the document. MODEL_URL takes a prompt as plain text, and streams a text back.
import type { Cell, ServerEvent, Task, TaskResult } from "sluice";
import { documentOf } from "./document.js";

const maxQuestion = 4000;
const maxExcerpt = 20_000;
const maxTries = 3;

/** Runs outside any transaction, so people go on typing. In a rollout, the old release finishes the call. */
export async function callModel(task: Task, prompt: string): Promise<void> {
  const answer = await fetch(process.env.MODEL_URL ?? "", { method: "POST", body: prompt, signal: task.abortSignal });
  if (!answer.ok || !answer.body) {
    throw new Error(`the model answered ${answer.status}`);
  }
  for await (const words of answer.body.pipeThrough(new TextDecoderStream())) {
    await task.progress(words);
  }
}

function think(cell: Cell, id: number): void {
  const asked = cell.sql.get<{ text: string }>("UPDATE questions SET tries = tries + 1 WHERE id = ? RETURNING text", id);
  cell.start(String(id), callModel, `${asked?.text}\n\n${documentOf(cell).getText("text").toString().slice(0, maxExcerpt)}`);
}

export function ask(cell: Cell, question: string): Response {
  if (!question || question.length > maxQuestion) {
    return new Response(`a question has 1 to ${maxQuestion} characters`, { status: 400 });
  }
  const id = Number(cell.sql.run("INSERT INTO questions (text) VALUES (?)", question).lastInsertRowid);
  think(cell, id);
  return Response.json({ id }, { status: 201 });
}

/** Streams the parts of an answer that come after one that the client has had. */
export function followAnswer(cell: Cell, id: number, after: number): Response {
  const question = cell.sql.get<{ done: number }>("SELECT done FROM questions WHERE id = ?", id);
  if (!question) {
    return new Response("there is no such question", { status: 404 });
  }
  const stream = cell.stream();
  const parts = "SELECT CAST(seq AS TEXT) AS id, type, data FROM parts WHERE question = ? AND seq > ? ORDER BY seq";
  for (const part of cell.sql.exec<ServerEvent>(parts, id, after)) {
    cell.send(stream, part);
  }
  if (question.done) {
    cell.closeSocket(stream);
  } else {
    cell.sql.run("INSERT INTO followers (stream, question) VALUES (?, ?)", stream, id);
  }
  return new Response();
}

/** A stream that has just ended may be listed until onClose has run. */
function followersOf(cell: Cell, id: number): string[] {
  const open = new Set(cell.sockets());
  const listed = cell.sql.all<{ stream: string }>("SELECT stream FROM followers WHERE question = ?", id);
  return listed.map(({ stream }) => stream).filter((stream) => open.has(stream));
}

function addPart(cell: Cell, id: number, type: "words" | "restart" | "failure", data: string): void {
  const seq = cell.sql.run("INSERT INTO parts (question, type, data) VALUES (?, ?, ?)", id, type, data).lastInsertRowid;
  for (const stream of followersOf(cell, id)) {
    cell.send(stream, { id: String(seq), type, data });
  }
}

export function onProgress(name: string, words: Buffer, cell: Cell): void {
  addPart(cell, Number(name), "words", words.toString());
}

export function onResult(name: string, result: TaskResult, cell: Cell): void {
  const id = Number(name);
  if (!result.ok) {
    if (result.error.code === "task-lost" && cell.sql.get("SELECT 1 FROM questions WHERE id = ? AND tries < ?", id, maxTries)) {
      addPart(cell, id, "restart", "");
      think(cell, id);
      return;
    }
    addPart(cell, id, "failure", result.error.message);
  }
  cell.sql.run("UPDATE questions SET done = 1 WHERE id = ?", id);
  for (const stream of followersOf(cell, id)) {
    cell.closeSocket(stream);
  }
}

export function onClose(socket: string, cell: Cell): void {
  cell.sql.run("DELETE FROM followers WHERE stream = ?", socket);
}
