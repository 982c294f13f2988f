// Cases that look for what another event may have left behind.
import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import type { Task } from "sluice";
import { pass, type Case } from "./log.js";

const user = new AsyncLocalStorage<string>();

const sample = (text: string) => ({ text, vector: new Float32Array([1, 2, 3]), within: new Map([[1, Buffer.from("abcd").subarray(1)]]) });

export const apartTasks = {
  buffers: (_: Task, input: ReturnType<typeof sample>) => {
    assert.deepEqual(input, sample(input.text));
    return [input.vector, input.within.get(1)].map((view) => view?.buffer.byteLength).join();
  },
};

export const apartCases: Record<string, Case> = {
  "give-buffers"(cell, text) {
    cell.start("buffers", apartTasks.buffers, sample(text));
  },
  "make-buffers"(_, text) {
    const made = [Buffer.from(text), Buffer.from(btoa(text), "base64"), Buffer.concat([Buffer.from(text)]), Buffer.allocUnsafe(text.length)];
    const clean = Array.from({ length: 2000 }, (_, i) => Buffer.allocUnsafe(i)).every((bytes) => bytes.every((byte) => byte === 0));
    return `${made.map((bytes) => bytes.buffer.byteLength).join()} ${String(clean)}`;
  },
  "sign-in"(cell, name) {
    const before = user.getStore() ?? "nobody";
    user.enterWith(name);
    cell.abortSignal.onabort = () => {
      console.log(`${name} was aborted`);
      user.enterWith(name);
    };
    console.log(`${name} has signed in`);
    return name === "waiter" ? new Promise(() => undefined) : before;
  },
  "print-late"(_, gate) {
    void pass(gate).then(() => {
      console.log("long after");
      throw new Error("too late");
    });
  },
  redirect: (_, to, request) => new Response(null, { status: 308, headers: { location: to.replace("ORIGIN", new URL(request.url).origin) } }),
};
