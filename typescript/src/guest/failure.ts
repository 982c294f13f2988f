import { inspect } from "node:util";
import type { Writer } from "./wire.js";

/** Matches a line of a stack that is in a file, whose path and line it captures. */
const frame = /^\s+at (?:.*\()?(?:async )?(?:file:\/\/)?(\/.+):(\d+):\d+\)?$/;

/** A message may quote a client's text, and the pattern takes more than linear time. */
const [mostFrames, longestFrame] = [200, 512];

/** Returns FILE:LINE for the first line of a stack that is the app's own, or nothing. */
export function placeIn(stack: string): string {
  const frames = stack.match(/^ +at .*/gm)?.filter((text) => text.length <= longestFrame) ?? [];
  for (const text of frames.slice(0, mostFrames)) {
    const [, path, line = ""] = frame.exec(text) ?? [];
    if (path && !path.includes("/node_modules/")) {
      return `${path.slice(path.lastIndexOf("/") + 1)}:${line}`;
    }
  }
  return "";
}

/** Stands for an error of the app's, of which it has only the place. */
export class Described extends Error {
  readonly place: string;

  constructor(message: string, place: string) {
    super(message);
    this.place = place;
  }
}

/** The node tells a mistake in the code by the start of its text. So that names TypeError or ReferenceError only for those, and for their subclasses too. */
function textOf(error: Error): string {
  const mistake = [TypeError, ReferenceError].find((type) => error instanceof type)?.name;
  const text = String(error).replace(/^Error: (?!TypeError|ReferenceError)/, "");
  return mistake && error.name !== mistake ? `${mistake}: ${text}` : text;
}

/** Takes whatever the app has thrown. */
export function describe(thrown: unknown): { text: string; stack: string; place: string } {
  let text = "a value that cannot be printed";
  let stack = "";
  try {
    if (thrown instanceof Described) {
      return { text: thrown.message, stack, place: thrown.place };
    }
    stack = inspect(thrown).toWellFormed(); // Unlike an error's own stack, this has its cause too.
    text = thrown instanceof Error ? textOf(thrown) : typeof thrown === "string" ? thrown : stack;
  } catch {
    // Its getters are the app's code too.
  }
  return { text: text.toWellFormed(), stack, place: placeIn(stack) };
}

export function withFailure(to: Writer, thrown: unknown): Writer {
  const { text, stack, place } = describe(thrown);
  return to.text(text).text(stack).text(place);
}
