// Notes the costs that a request has and that no answer shows. It must load before the app.
import { AsyncLocalStorage } from "node:async_hooks";
import crypto from "node:crypto";

export const costs = new AsyncLocalStorage<string[]>();

crypto.scryptSync = () => {
  costs.getStore()?.push("scrypt");
  return Buffer.alloc(32);
};

process.on("newListener", (event) => costs.getStore()?.push(`listener for ${event}`));
