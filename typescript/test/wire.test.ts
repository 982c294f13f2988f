import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { withFailure, placeIn } from "../src/guest/failure.js";
import { Reader, Splitter, Type, Writer } from "../src/guest/wire.js";

test("a frame has the bytes of the manual's example", () => {
  const frame = new Writer(Type.query, 7).text("SELECT ?").flag(false).flag(false).uint(1).text("").value(-2).frame();
  const example = "1f000000 1a 07000000 08000000 53454c454354203f 00 00 01000000 00000000 01 feffffffffffffff";
  assert.equal(frame.toString("hex"), example.replaceAll(" ", ""));
});

test("frames come whole however the pipe cuts them", () => {
  const texts = ["", "é".repeat(1000), "last"];
  const stream = Buffer.concat(texts.map((text, i) => new Writer(Type.event, i).text(text).frame()));
  for (const size of [1, 5, 9, 13, 700, stream.length]) {
    const splitter = new Splitter();
    const frames = [];
    for (let at = 0; at < stream.length; at += size) {
      frames.push(...splitter.add(stream.subarray(at, at + size)));
    }
    assert.deepEqual(
      frames.map((frame) => [frame.event, frame.text()]),
      [...texts.entries()],
    );
  }
});

test("bytes that the app gets share their buffer with nothing else", () => {
  const bytes = new Reader(new Writer(Type.event, 1).bytes("mine").text("another cell's").frame()).bytes();
  assert.equal(Buffer.from(bytes.buffer).toString(), "mine");
});

test("a failure's place is the first line of the app's own source", () => {
  const stack = [
    "Error: see /data/notes.txt:1:1",
    "    at JSON.parse (<anonymous>)",
    "    at parse (node:internal/deps/undici/undici:5:6)",
    "    at Run.call (/app/node_modules/sluice/dist/guest/run.js:3:4)",
    "    at async <anonymous> (/app/src/my routes/cart.ts:12:3)",
    "    at /app/src/index.ts:7:1",
  ];
  assert.equal(placeIn(stack.join("\n")), "cart.ts:12");
  assert.equal(placeIn(stack.slice(0, 4).join("\n")), "");
});

test("whatever is thrown can be described", () => {
  const unprintable = new Error();
  unprintable.toString = () => assert.fail();
  const table: [unknown, string][] = [
    [new Error("plain"), "plain"],
    [new RangeError("far"), "RangeError: far"],
    ["a text", "a text"],
    ["half \ud83d", "half \ufffd"],
    [undefined, "undefined"],
    [{ code: 5 }, "{ code: 5 }"],
    [unprintable, "a value that cannot be printed"],
  ];
  for (const [thrown, text] of table) {
    assert.equal(new Reader(withFailure(new Writer(Type.fail, 1), thrown).frame()).text(), text);
  }
});

test("a message that quotes a long text is no long work", () => {
  for (const quoted of ["\n".repeat(300_000), "\n at " + "(/".repeat(150_000)]) {
    const find = () => placeIn(`Error: ${quoted}x\n    at /app/src/index.ts:7:1`);
    assert.equal(runInNewContext("find()", { find }, { timeout: 10_000 }), "index.ts:7");
  }
});
