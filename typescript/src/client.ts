/** A client of a fleet, for browsers and anything else that has `fetch`. It imports nothing. */
export { follow, type ReceivedEvent } from "./client/follow.js";
export { send, UnknownOutcomeError, type SendOptions } from "./client/send.js";
