// The cell's document: its updates in SQLite, and what they add up to in memory.
import type { Cell } from "sluice";
import * as Y from "yjs";

/** The whole document must fit in one message: see limits.message in fleet.yaml. */
const maxBytes = 12 << 20;
/** After so many updates, one that has them all takes their place. */
const maxUpdates = 1000;

export class TooLargeError extends Error {}

interface Loaded {
  doc: Y.Doc;
  updates: number;
  bytes: number;
}

function apply(loaded: Loaded, update: Uint8Array): void {
  Y.applyUpdate(loaded.doc, update);
  loaded.updates++;
  loaded.bytes += update.length;
}

/** Sluice drops the memo if a transaction is undone or the cell moves, so it always agrees with the table. */
function load(cell: Cell): Loaded {
  return cell.memo("document", () => {
    const loaded = { doc: new Y.Doc(), updates: 0, bytes: 0 };
    for (const { data } of cell.sql.exec<{ data: Uint8Array }>("SELECT data FROM updates ORDER BY seq")) {
      apply(loaded, data);
    }
    return loaded;
  });
}

export function documentOf(cell: Cell): Y.Doc {
  return load(cell).doc;
}

export function saveUpdate(cell: Cell, update: Uint8Array): void {
  const loaded = load(cell);
  apply(loaded, update);
  if (loaded.updates > maxUpdates || loaded.bytes > maxBytes) {
    update = Y.encodeStateAsUpdate(loaded.doc);
    if (update.length > maxBytes) {
      throw new TooLargeError("the document would be over 12 MiB");
    }
    cell.sql.run("DELETE FROM updates");
    [loaded.updates, loaded.bytes] = [1, update.length];
  }
  cell.sql.run("INSERT INTO updates (data) VALUES (?)", update);
}
