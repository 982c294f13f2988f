import type { Cell } from "sluice";

interface Note {
  seq: number;
  text: string;
}

// A subscriber gets its backlog in parts of this size, each once it has had the last.
const partNotes = 500;
const partBytes = 1 << 20;

/** Adds a note, and sends it to the subscribers. It then subscribes the sockets that came early, and asked for the notes after this one. */
export function insert(cell: Cell, text: string): number {
  const seq = Number(cell.sql.run("INSERT INTO notes (text) VALUES (?)", text).lastInsertRowid);
  cell.broadcast(JSON.stringify({ seq, text }));
  for (const { socket } of cell.sql.all<{ socket: string }>("SELECT socket FROM early WHERE seq = ?", seq)) {
    cell.subscribe(socket);
    forget(cell, socket);
  }
  return seq;
}

export function forget(cell: Cell, socket: string): void {
  cell.sql.run("DELETE FROM early WHERE socket = ?", socket);
}

/** Returns up to `limit` notes, and how many the cell has. It returns fewer if they may take over `maxBytes` as JSON, but then one at least. */
export function notesAfter({ sql }: Cell, after: number, limit: number, maxBytes: number): { count: number; notes: Note[] } {
  const notes: Note[] = [];
  for (const note of sql.exec<Note>("SELECT seq, text FROM notes WHERE seq > ?1 AND seq <= ?1 + ?2 ORDER BY seq", after, limit)) {
    maxBytes -= 6 * note.text.length;
    if (maxBytes < 0 && notes.length > 0) {
      break;
    }
    notes.push(note);
  }
  // Numbers have no gaps, so the highest is the count.
  const last = maxBytes >= 0 && notes.length < limit ? notes.at(-1) : undefined;
  return { count: last?.seq ?? sql.get<{ seq: number | null }>("SELECT max(seq) AS seq FROM notes")?.seq ?? 0, notes };
}

/** Sends the next part of a backlog. With the last part, and so in the same transaction, it subscribes the socket: no note can fall between. */
export function catchUp(cell: Cell, socket: string, after: number): void {
  const { count, notes } = notesAfter(cell, after, partNotes, partBytes);
  for (const note of notes) {
    cell.send(socket, JSON.stringify(note));
    after = note.seq;
  }
  if (after === count) {
    cell.subscribe(socket);
  } else if (after > count) {
    cell.sql.run("INSERT INTO early (seq, socket) VALUES (?, ?)", after, socket);
  } else {
    cell.setSocketState(socket, String(after));
    cell.awaitDrain(socket);
  }
}
