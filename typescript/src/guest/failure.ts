import { inspect } from "node:util";
import type { Writer } from "./wire.js";

/** Matches a line of a stack that is in a file, whose path and line it captures. */
const frame = /^\s+at (?:.*\()?(?:async )?(?:file:\/\/)?(\/.+):(\d+):\d+\)?$/gm;

/** Returns FILE:LINE for the first line of a stack that is the app's own, or nothing. */
export function placeIn(stack: string): string {
  for (const [, path = "", line = ""] of stack.matchAll(frame)) {
    if (!path.includes("/node_modules/")) {
      return `${path.slice(path.lastIndexOf("/") + 1)}:${line}`;
    }
  }
  return "";
}

/** Adds the text, stack and place of whatever the app has thrown. */
export function describe(to: Writer, thrown: unknown): Writer {
  let text = "a value that cannot be printed";
  let stack = "";
  try {
    stack = inspect(thrown); // Unlike an error's own stack, this has its cause too.
    text = thrown instanceof Error ? String(thrown).replace(/^Error: /, "") : typeof thrown === "string" ? thrown : stack;
  } catch {
    // Its getters are the app's code too.
  }
  return to.text(text.toWellFormed()).text(stack.toWellFormed()).text(placeIn(stack).toWellFormed());
}
