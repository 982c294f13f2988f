// Tasks whose callbacks run on a connection or a timer that another event has made.
import { connect } from "node:net";
import { createInterface } from "node:readline";
import type { Task } from "sluice";
import { pass } from "./log.js";

function open(port: number): (query: string, done: (reply: string) => void) => void {
  const socket = connect(port, "127.0.0.1");
  const waiting: ((reply: string) => void)[] = [];
  createInterface(socket).on("line", (line) => waiting.shift()?.(line));
  return (query, done) => {
    waiting.push(done);
    socket.write(query + "\n");
  };
}

let client: ReturnType<typeof open> | undefined;

const throwLater = (): Promise<never> =>
  new Promise(() =>
    setTimeout(() => {
      throw new Error("a secret");
    }),
  );

export const sharedTasks = {
  charge: async (_: Task, words: string) => {
    const [port, card = "", gate = ""] = words.split(",");
    await new Promise((resolve) => {
      (client ??= open(Number(port)))(card, (reply) => {
        console.log(`read ${reply}`);
        if (reply !== "good") {
          throw new Error(`declined ${reply}`);
        }
        resolve(reply);
      });
    });
    await pass(gate);
    return "charged";
  },
  "throw-later": throwLater,
  "throw-later-in-transaction": (task: Task) => task.transact(throwLater),
};
