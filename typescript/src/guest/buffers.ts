// Code that uses a view's `buffer` gets all of that. So no view that an app has may be part of a buffer with another event's data.
import { DefaultDeserializer } from "node:v8";

/** Node.js cuts every small Buffer from one pool, unless that has no size. */
export function unpoolBuffers(): void {
  Buffer.poolSize = 0;
}

/** Node.js documents this method, which reads a view, but its types lack it. */
const ViewDeserializer = DefaultDeserializer as new (bytes: Buffer) => DefaultDeserializer & { _readHostObject(): ArrayBufferView };

class InputDeserializer extends ViewDeserializer {
  override _readHostObject(): ArrayBufferView {
    const view = super._readHostObject();
    const own = view.buffer.slice(view.byteOffset, view.byteOffset + view.byteLength);
    return Buffer.isBuffer(view) ? Buffer.from(own) : new (view.constructor as new (bytes: ArrayBufferLike) => ArrayBufferView)(own);
  }
}

/** Is `v8.deserialize`, but gives each view a buffer that has only its bytes. */
export function deserialize(bytes: Buffer): unknown {
  const reader = new InputDeserializer(bytes);
  reader.readHeader();
  return reader.readValue();
}
