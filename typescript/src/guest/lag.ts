// Sets `Date` back where releases are compared, so that a sample can run at its own time.
import type { Reader } from "./wire.js";

/** In milliseconds. A sealed guest runs one trial at a time. */
let lag = 0;

/** Takes the frame that comes before each event of a trial. */
export function setLag(frame: Reader): void {
  lag = Number(frame.int());
}

/** Must come before the app loads, since that may keep `Date` or `Date.now`. It leaves a guest that is not sealed alone. */
export function allowLag(): void {
  if (process.env.SLUICE_SEAL_MARK === undefined) {
    return;
  }
  const realNow = Date.now.bind(Date);
  const now = (): number => realNow() - lag;
  Date.now = now;
  globalThis.Date = new Proxy(Date, {
    apply: (real) => new real(now()).toString(),
    construct: (real, given, subclass) => Reflect.construct(real, given.length > 0 ? given : [now()], subclass) as Date,
  });
  Date.prototype.constructor = Date;
}
