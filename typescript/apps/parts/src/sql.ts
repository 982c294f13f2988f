// Each case checks itself, in a cell of its own.
import assert from "node:assert/strict";
import { setImmediate } from "node:timers/promises";
import type { SqlArgument } from "sluice";
import { log, logOf, type Case } from "./log.js";

const numbers = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ?)";

export const sqlCases: Record<string, Case> = {
  values({ sql }) {
    const bytes = Buffer.from([0, 255, 1]);
    const table: [SqlArgument, string, unknown?][] = [
      [null, "null"],
      [0, "integer"],
      [-1, "integer"],
      [Number.MAX_SAFE_INTEGER, "integer"],
      [Number.MIN_SAFE_INTEGER, "integer"],
      [2n ** 53n, "integer"],
      [2n ** 53n + 1n, "integer"],
      [-(2n ** 53n) - 1n, "integer"],
      [2n ** 63n - 1n, "integer"],
      [-(2n ** 63n), "integer"],
      [7n, "integer", 7],
      [true, "integer", 1],
      [2 ** 53, "integer", 2n ** 53n],
      [2 ** 53 + 2, "integer", 2n ** 53n + 2n],
      [2 ** 63 - 1024, "integer", 2n ** 63n - 1024n],
      [-(2 ** 63), "integer", -(2n ** 63n)],
      [-0, "integer", 0],
      [2 ** 63, "real"],
      [-(2 ** 63) - 2048, "real"],
      [Number.MIN_VALUE, "real"],
      [Number.MAX_VALUE, "real"],
      [Infinity, "real"],
      [0.1, "real"],
      [1e300, "real"],
      [-Infinity, "real"],
      ["", "text"],
      ["\ufeffa\0b é 😀", "text"],
      ["\ufffd\uffff", "text"],
      [bytes, "blob"],
      [new Uint16Array([9, 0xff00]).subarray(1), "blob", bytes.subarray(0, 2)],
      [new Uint8Array(), "blob", Buffer.alloc(0)],
      [new Uint8Array(bytes).buffer, "blob", bytes],
      [new DataView(new Uint8Array([9, ...bytes, 9]).buffer, 1, 3), "blob", bytes],
    ];
    for (const [argument, type, value = argument] of table) {
      assert.deepEqual(sql.get("SELECT ?1 AS value, typeof(?1) AS type", argument), { value, type });
      assert.deepEqual(sql.get("INSERT OR REPLACE INTO things (id, value) VALUES (1, ?) RETURNING id", argument), { id: 1 });
      assert.deepEqual(sql.get("SELECT value FROM things WHERE value IS ?", argument), { value });
    }
    assert.deepEqual(sql.get("SELECT ? + 1 AS next, -0.0 AS zero", 2 ** 53 + 2), { next: 2n ** 53n + 3n, zero: -0 });
  },

  "refused-values"({ sql }) {
    for (const argument of [undefined, NaN, new Date(), [1], () => 1]) {
      assert.throws(() => sql.get("SELECT ?", argument as never), TypeError);
    }
    for (const argument of [2n ** 63n, -(2n ** 63n) - 1n]) {
      assert.throws(() => sql.get("SELECT ?", argument), { name: "RangeError", message: "an integer must fit in 64 bits" });
    }
    const given = new Uint8Array(3);
    structuredClone(given, { transfer: [given.buffer] });
    assert.throws(() => sql.get("SELECT ?", given), /detached/);
    assert.throws(() => sql.get("SELECT ?", given.buffer), /detached/);
    assert.throws(() => sql.get("SELECT ?, ?", 1), /a parameter has no argument/);
    assert.throws(() => sql.get("SELECT ?", { a: 1 }), /a parameter has no argument/);
    assert.throws(() => sql.get("SELECT ?", 1, 2), /out of range/);
  },

  "half-characters"(cell) {
    const half = "a😀".slice(0, 2);
    for (const use of [
      () => cell.sql.get("SELECT ?", half),
      () => cell.sql.get(`SELECT '${half}'`),
      cell.mail.bind(cell, "other", half),
      cell.setTimer.bind(cell, half, 0),
      cell.broadcast.bind(cell, half),
    ]) {
      assert.throws(use, /lone surrogate/);
    }
  },

  "stored-text-that-is-no-utf8"({ sql }) {
    assert.throws(() => sql.get("SELECT 1, CAST(x'61ff' AS TEXT) AS name"), /"name" has text that is not UTF-8/);
    assert.throws(() => sql.all("SELECT char(0xd83d) AS name"), /not UTF-8/);
    assert.deepEqual(sql.get("SELECT CAST(CAST(x'61ff' AS TEXT) AS BLOB) AS name"), { name: Buffer.from([0x61, 0xff]) });
  },

  "nul-in-a-statement"(cell) {
    log(cell, "kept");
    assert.throws(() => cell.sql.run("DELETE FROM log\0 WHERE line = 'other'"), /NUL/);
    assert.equal(logOf(cell), "[kept]");
  },

  "timers-out-of-range"(cell) {
    for (const at of [NaN, Infinity, 1e300, new Date(NaN)]) {
      assert.throws(cell.setTimer.bind(cell, "far", at), /must be a valid Date|must fit in 64 bits/);
    }
  },

  "declared-types"({ sql }) {
    const row = { at: "2027-01-02T03:04:05Z", done: 1 };
    assert.deepEqual(sql.run("INSERT INTO things (at, done) VALUES (:at, $done)", row), { changes: 1, lastInsertRowid: 1 });
    assert.deepEqual(sql.all("SELECT at, done FROM things"), [row]);
  },

  "column-names"({ sql }) {
    assert.equal(JSON.stringify(sql.get("SELECT NULL AS __proto__, 2 AS constructor")), '{"__proto__":null,"constructor":2}');
    assert.deepEqual(sql.exec("SELECT 1 AS a, 2 AS a").raw().toArray(), [[1, 2]]);
    assert.deepEqual(sql.exec("SELECT line FROM log").columnNames, ["line"]);
  },

  changes({ sql }) {
    assert.equal(sql.run(`${numbers} INSERT INTO things (value) SELECT i FROM n RETURNING id`, 20000).changes, 20000);
    assert.equal(sql.run("SELECT 1").changes, 0);
    assert.deepEqual(sql.get("UPDATE things SET done = 1 RETURNING done"), { done: 1 });
    assert.deepEqual(sql.get("SELECT sum(done) AS n FROM things"), { n: 20000 });
    assert.equal(sql.run("INSERT INTO things (id) VALUES (?)", 2n ** 60n + 1n).lastInsertRowid, 2n ** 60n + 1n);
  },

  scripts(cell) {
    cell.sql.run("INSERT INTO log VALUES ('a;'); INSERT INTO log VALUES ('b')");
    assert.throws(() => cell.sql.run("INSERT INTO log VALUES (?); SELECT 1", "c"), /multiple statements/);
    for (const call of ["all", "get"] as const) {
      assert.throws(() => cell.sql[call]("DELETE FROM log; SELECT 1"), /multiple statements/);
    }
    assert.throws(() => cell.sql.exec("DELETE FROM things; SELECT 1").toArray(), /several statements/);
    assert.deepEqual(cell.sql.exec("INSERT INTO things (at) VALUES (1); DELETE FROM things").toArray(), []);
    assert.deepEqual(cell.sql.all("SELECT ';' AS a; -- one statement"), [{ a: ";" }]);
    assert.equal(logOf(cell), "[a;, b]");
  },

  "long-last-rows"(cell) {
    for (let i = 0; i < 300; i++) {
      cell.sql.exec("SELECT zeroblob(50000)").next();
    }
    cell.transactionSync(() => cell.sql.exec("INSERT INTO things (at) VALUES (1) RETURNING zeroblob(50000)").next());
    const rows = cell.transactionSync(() => cell.sql.exec(`${numbers} INSERT INTO things (at) SELECT i FROM n RETURNING zeroblob(50000)`, 9));
    assert.equal(rows.toArray().length, 9);
  },

  errors({ sql }) {
    sql.run("INSERT INTO things (value) VALUES (1)");
    assert.throws(() => sql.run("INSERT INTO things (value) VALUES (1)"), { name: "SluiceError", code: "constraint" });
    assert.throws(() => sql.run("SELEC"), { code: "failed", message: /syntax error/ });
    assert.throws(() => sql.run("COMMIT"), /Sluice begins and ends the transaction/);
  },

  "foreign-keys"({ sql }) {
    sql.run("CREATE TABLE children (thing REFERENCES things)");
    assert.throws(() => sql.get("INSERT INTO children VALUES (5) RETURNING thing"), { code: "constraint" });
    assert.throws(() => sql.exec(`${numbers} INSERT INTO children SELECT i FROM n RETURNING thing`, 20000), { code: "constraint" });
  },

  "large-results"({ sql }) {
    let count = 0;
    for (const { i } of sql.exec<{ i: number }>(`${numbers} SELECT i, 'some text' FROM n`, 100_000)) {
      assert.equal(i, ++count);
      if (i % 5000 === 0) {
        assert.deepEqual(sql.get("SELECT ? AS i", i), { i });
      }
    }
    assert.equal(count, 100_000);
    const blob = Buffer.alloc(5 << 20, "0123456789a");
    assert.ok(blob.equals(sql.get<{ blob: Uint8Array }>("SELECT ? AS blob", blob)?.blob ?? Buffer.alloc(0)));
  },

  "endless-results"({ sql }) {
    const endless = `${numbers} SELECT i, zeroblob(20000) FROM n`;
    for (let i = 0; i < 300; i++) {
      const [first] = sql.exec(endless, -1);
      assert.deepEqual(sql.get(endless, -1), first);
    }
    assert.throws(() => Array.from({ length: 300 }, () => sql.exec(endless, -1)), /have rows left/);
  },

  async "savepoints-that-await"(cell) {
    const step = async (line: string): Promise<void> => {
      await setImmediate();
      log(cell, line);
    };
    const outer = cell.transactionSync(async () => {
      await step("a");
      await cell.transactionSync(() => step("b"));
    });
    log(cell, "beside");
    await outer;
    assert.equal(logOf(cell), "[beside, a, b]");
  },

  async "savepoints-in-turn"(cell) {
    const step = (line: string) => cell.transactionSync(() => setImmediate().then(log.bind(null, cell, line)));
    await step("a");
    await step("b");
    assert.equal(logOf(cell), "[a, b]");
  },

  async "savepoint-whose-connection-is-used-again"(cell) {
    const calls: (() => void)[] = [];
    const failing = (): never => {
      log(cell, "undone");
      void setImmediate().then(() => calls.shift()?.());
      throw new Error("on purpose");
    };
    assert.throws(() => cell.transactionSync(failing), /on purpose/);
    await new Promise<void>((resolve) => calls.push(resolve));
    assert.equal(logOf(cell), "[]");
  },

  "savepoint-with-a-builder"(cell) {
    const execute = () => Promise.reject(new Error("on purpose"));
    const builder = { execute, then: (_: unknown, reject: () => void) => execute().catch(reject) };
    assert.equal(
      cell.transactionSync(() => builder),
      builder,
    );
  },

  savepoints(cell) {
    const failing = (): never => {
      log(cell, "undone");
      cell.delete();
      throw new Error("on purpose");
    };
    cell.transactionSync(() => {
      log(cell, "kept");
      assert.throws(() => cell.transactionSync(failing), /on purpose/);
    });
    assert.equal(logOf(cell), "[kept]");
  },
};
