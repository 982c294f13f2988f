import type { Cell, Task, TaskResult } from "sluice";
import { insert, is, newId, now } from "./common.js";

function post(service: string | undefined, path: string, value: object, signal: AbortSignal): Promise<Response> {
  return fetch(`${service ?? ""}${path}`, { method: "POST", body: JSON.stringify(value), signal });
}

/** Asks the insurer what a policy covers. */
export async function cover(cell: Cell, policy: string): Promise<unknown> {
  const answer = await post(process.env.CLINIC_INSURER_URL, "/cover", { policy }, cell.abortSignal);
  if (answer.ok) return answer.json();
  if (is("body-read-twice")) console.log("the insurer refused:", await answer.text());
  return { covered: false, ...((await answer.json()) as object) };
}

/** Tells the insurer that a patient has left the practice. It may be told twice. */
export async function deregister(cell: Cell, policy: string | null): Promise<void> {
  if (cell.rehearsing) return;
  await (await post(process.env.CLINIC_INSURER_URL, "/leavers", { policy }, cell.abortSignal)).text();
}

export async function deliver(task: Task, input: { phone: string; text: string }): Promise<string> {
  const answer = await post(process.env.CLINIC_TEXTS_URL, "/texts", input, task.abortSignal);
  await answer.text();
  return answer.ok || is("refusal-as-sent") ? "sent" : "refused";
}

/** Sends a patient a text message, if they have a phone. */
export function notify(cell: Cell, patient: { name: string; phone: string | null; firstName?: string }, news: string): void {
  const { phone } = patient;
  if (phone === null || (is("texts-switched-off") && !process.env.CLINIC_SEND_TEXTS)) return;
  const id = newId("txt");
  const text = `Hello ${String(is("hello-undefined") ? patient.firstName : patient.name)}, ${news}.`;
  insert(cell, "texts", { id, phone, text, state: "queued", created: now() });
  cell.start(id, deliver, { phone, text });
}

export function onResult(id: string, result: TaskResult, cell: Cell): void {
  cell.sql.run("UPDATE texts SET state = ? WHERE id = ?", result.ok ? result.value.toString() : "failed", id);
}
