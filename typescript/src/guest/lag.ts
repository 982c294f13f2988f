// Sets `Date` back where releases are compared, so that a sample can run at its own time, and forward in an app's tests.
import { readFileSync } from "node:fs";
import type { Reader } from "./wire.js";

/** In milliseconds. A sealed guest runs one trial at a time. */
let lag = 0;

/** Takes the frame that comes before each event of a trial. */
export function setLag(frame: Reader): void {
  lag = Number(frame.int());
}

/** Must come before the app loads, since that may keep `Date` or `Date.now`. It leaves any other guest alone. */
export function allowLag(): void {
  const testClock = process.env.SLUICE_TEST_CLOCK;
  if (process.env.SLUICE_SEAL_MARK === undefined && testClock === undefined) {
    return;
  }
  const realNow = Date.now.bind(Date);
  const now = (): number => realNow() - lag + (testClock === undefined ? 0 : Number(readFileSync(testClock, "utf8")));
  Date.now = now;
  globalThis.Date = new Proxy(Date, {
    apply: (real) => new real(now()).toString(),
    construct: (real, given, subclass) => Reflect.construct(real, given.length > 0 ? given : [now()], subclass) as Date,
  });
  Date.prototype.constructor = Date;
}
