// Gives the node what an event's code prints with `console`, so that each line names the event's cell and request.
import { Console } from "node:console";
import { syncBuiltinESMExports } from "node:module";
import { send } from "./channel.js";
import { background, nobody, runningOwner, withOwner, type Owner } from "./thread.js";
import { Type, Writer } from "./wire.js";

/** A longer line is not cut, since that could leave half a secret, which could not be masked. */
const longestBytes = 60 << 10;

type Level = "info" | "warn" | "error";

function print(level: Level, text: string): void {
  const owner = runningOwner();
  if (owner === nobody || owner === background) {
    (level === "info" ? process.stdout : process.stderr).write(text);
  } else {
    printAs(owner, level, text);
  }
}

export function printAs(owner: Owner, level: Level, text: string): void {
  const bytes = Buffer.byteLength(text);
  const line = bytes > longestBytes ? `a line of ${String(bytes)} bytes was left out` : text.trimEnd();
  const stackAt = line.search(/\n {4}at |$/);
  const [message, stack] = [line.slice(0, stackAt), line.slice(stackAt + 1)];
  send(withOwner(new Writer(Type.log, owner.id).text(level).text(message.toWellFormed()).text(stack.toWellFormed()), owner));
}

/** Replaces the methods of the global console. */
export function labelConsole(): void {
  let alarm: Level = "error";
  // A console that ignores no errors calls only `write`.
  const stream = (level: () => Level) =>
    ({
      write(text: string) {
        print(level(), text);
        return true;
      },
    }) as NodeJS.WritableStream;
  const labelled = new Console({ stdout: stream(() => "info"), stderr: stream(() => alarm), ignoreErrors: false, colorMode: false });
  Object.assign(console, Object.fromEntries(Object.entries(labelled).filter(([, member]) => typeof member === "function")));
  console.warn = (...values: unknown[]) => {
    alarm = "warn";
    try {
      labelled.warn(...values);
    } finally {
      alarm = "error";
    }
  };
  syncBuiltinESMExports();
}
