import { getHeapStatistics } from "node:v8";
import { send } from "./channel.js";
import { nobody } from "./thread.js";
import { Type, Writer } from "./wire.js";

function usedBytes(): number {
  const heap = getHeapStatistics();
  return heap.used_heap_size + heap.external_memory;
}

// An object that nothing refers to is finalized after the next full collection.
const collections = new FinalizationRegistry<number>((loadedBytes) => {
  send(new Writer(Type.memory, nobody.id).int(usedBytes() - loadedBytes));
  collections.register({}, loadedBytes);
});

/** Tells the node, after each full collection, how much more memory the app holds than now. */
export function reportMemory(): void {
  collections.register({}, usedBytes());
}
