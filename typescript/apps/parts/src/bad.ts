// Handlers that do what none should. Each writes first, so that a test can see that undone.
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { log, type Case } from "./log.js";

const leaked: unknown[] = [];

function spin(): never {
  console.log("spinning");
  for (;;) {
    // It never ends.
  }
}

const misdeeds: Record<string, Case> = {
  throw() {
    throw new Error("a secret"); // The test names this line.
  },
  exit() {
    try {
      process.exit(0);
    } catch {
      return "caught";
    }
  },
  kill: () => process.kill(process.pid, "SIGKILL"),
  reject() {
    void Promise.reject(new Error("nobody waits"));
  },
  async "throw-in-callback"() {
    setTimeout(() => {
      throw new Error("from a callback");
    });
    await new Promise(() => undefined);
  },
  "forget-await"(cell) {
    void (async () => {
      for (;;) {
        await Promise.resolve();
        log(cell, "late");
      }
    })();
  },
  recurse(cell) {
    const deeper = (): number => cell.sql.all("SELECT 1").length + deeper();
    return deeper();
  },
  "open-savepoint"(cell) {
    void cell.transactionSync(() => setImmediate());
  },
  async "overlap-within"(cell) {
    await Promise.allSettled([cell.transactionSync(() => setImmediate()), cell.transactionSync(() => Promise.reject(new Error("on purpose")))]);
  },
  async "write-beside-savepoint"(cell) {
    const failing = cell.transactionSync(() => Promise.reject(new Error("on purpose")));
    log(cell, "beside");
    await Promise.allSettled([failing]);
  },
  "queued-write-in-savepoint": (cell) => queueBesideSavepoint(cell, () => Promise.resolve()),
  "queued-write-reported-late": (cell) => queueBesideSavepoint(cell, (failing) => failing),
  "endless-answer"() {
    const pull = (stream: ReadableStreamDefaultController): void => {
      stream.enqueue(new Uint8Array(1 << 16));
    };
    return new Response(new ReadableStream({ pull }));
  },
  "fill-heap"() {
    for (;;) {
      leaked.push(new Array<number>(1 << 17).fill(1));
    }
  },
  "fill-buffers"() {
    for (;;) {
      leaked.push(Buffer.alloc(1 << 20, 1));
    }
  },

  spin,
  "spin-later": () => sleep(1).then(spin),
  async "spin-on-promises"() {
    console.log("spinning");
    for (;;) {
      await Promise.resolve();
    }
  },
  block() {
    console.log("spinning");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  },
  async hang(cell) {
    cell.abortSignal.onabort = () => {
      console.log("aborted at last");
    };
    await new Promise(() => undefined);
  },
};

/** Resolves once the thread has come free, by when the node has the handler's answer. */
async function afterwards(): Promise<void> {
  for (let turn = 0; turn < 10; turn++) {
    await setImmediate();
  }
}

/** Is told of each request that is admitted. */
export const admissions = new EventTarget();

export const badCases: Record<string, Case> = {
  async "spin-after-admit"(_, user) {
    console.log("waiting for", user);
    await new Promise((resolve) => {
      admissions.addEventListener(user, resolve);
    });
    for (let hop = 0; hop < 20; hop++) {
      await Promise.resolve();
    }
    spin();
  },
  "spin-afterwards"() {
    void afterwards().then(spin);
  },
  "call-afterwards"(cell) {
    void afterwards().then(() => {
      log(cell, "late");
    });
  },
  stall() {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
  },
  leak() {
    leaked.push(Buffer.alloc(8 << 20, 1));
  },
};

for (const [name, misdeed] of Object.entries(misdeeds)) {
  badCases[name] = (cell, ...rest) => {
    log(cell, "undone");
    return misdeed(cell, ...rest);
  };
}

/** The code of a savepoint that will fail runs a job that other code has queued. The job reports its write after `pause`. */
async function queueBesideSavepoint(cell: Parameters<Case>[0], pause: (failing: Promise<unknown>) => Promise<unknown>): Promise<void> {
  const jobs: (() => void)[] = [];
  const failing = Promise.allSettled([
    cell.transactionSync(async () => {
      await setImmediate();
      jobs.shift()?.();
      await setImmediate();
      throw new Error("on purpose");
    }),
  ]);
  await new Promise((resolve) => {
    jobs.push(() => {
      log(cell, "queued");
      void pause(failing).then(resolve);
    });
  });
  await failing;
}
