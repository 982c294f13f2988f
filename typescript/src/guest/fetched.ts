// `fetch` decompresses an answer's body, but keeps the headers of what was sent. Any answer that is made from both would be garbled.
import zlib from "node:zlib";

/** Undici, which is Node.js's `fetch`, has known zstd since 7.11. */
const knowsZstd = "createZstdDecompress" in zlib && !/^(?:[0-6]|7\.(?:\d|10))\./.test(process.versions.undici ?? "0.");
const known = new Set(["gzip", "x-gzip", "deflate", "br", ...(knowsZstd ? ["zstd"] : [])]);

/** If `fetch` does not know one of the codings, it undoes none. */
function isDecoded(headers: Headers): boolean {
  const codings = headers.get("content-encoding")?.toLowerCase().split(",");
  return codings?.every((coding) => known.has(coding.trim())) ?? false;
}

/** Has the headers of each answer from `fetch`, and of its clones, describe the body that the app gets. */
export function describeDecodedBodies(): void {
  const real = Object.getOwnPropertyDescriptor(Response.prototype, "headers") as { get: (this: Response) => Headers };
  const mended = new WeakMap<Response, Headers>();
  Object.defineProperty(Response.prototype, "headers", {
    get(this: Response): Headers {
      const sent = real.get.call(this);
      if (this.type !== "default" && !mended.has(this) && isDecoded(sent)) {
        mended.set(this, new Headers([...sent].filter(([name]) => name !== "content-encoding" && name !== "content-length")));
      }
      return mended.get(this) ?? sent;
    },
  });
}
