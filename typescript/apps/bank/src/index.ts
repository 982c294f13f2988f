// The twin of test/faults/bank/app, which describes it.
import { randomBytes, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { App, Cell, Task } from "sluice";

const version = "good";
const nag = "nag";

function enter(cell: Cell, entry: { Kind: "note" | "promise" | "sent" | "got"; ID?: string; Letter?: string; Peer?: string }): void {
  cell.sql.run("INSERT INTO journal (entry) VALUES (?)", JSON.stringify({ ...entry, By: version }));
}

/** Pays as "ID TO" says, in a letter that is padded with spaces. */
function pay(cell: Cell, told: string, padding = 0): void {
  const [id = "", to = ""] = told.split(" ");
  const letter = randomBytes(4).toString("hex");
  enter(cell, { Kind: "sent", ID: id, Letter: letter, Peer: to });
  cell.mail(to, letter + " ".repeat(padding));
}

const wait = (_: Task, millis: number): Promise<void> => sleep(millis);

function order(cell: Cell, id: string, to: string, by: string | null): void {
  const told = `${id} ${to}`;
  if (by !== "timer" && by !== "task") {
    pay(cell, told, by === "parcel" ? 512 << 10 : 0);
    return;
  }
  enter(cell, { Kind: "promise", ID: id, Peer: to });
  if (by === "timer") {
    cell.setTimer(told, Date.now() + randomInt(1500));
  } else {
    cell.start(told, wait, randomInt(1500));
  }
}

const journal = "CREATE TABLE journal (seq INTEGER PRIMARY KEY, entry TEXT NOT NULL)";

export default {
  migrations: { good: [journal], bad: [journal, "CREATE TABLE unused (anything)"] }[version],
  tasks: { wait },

  fetch(request, cell) {
    const { pathname, searchParams } = new URL(request.url);
    const id = searchParams.get("id") ?? "";
    switch (`${request.method} ${pathname}`) {
      case "POST /note":
        enter(cell, { Kind: "note", ID: id });
        break;
      case "POST /pay":
        order(cell, id, searchParams.get("to") ?? "", searchParams.get("by"));
        break;
      case "GET /live":
        cell.accept();
        break;
      case "POST /nag":
        enter(cell, { Kind: "note", ID: id });
        cell.setTimer(nag, Date.now());
        break;
      case "POST /refuse":
        return new Response(null, { status: 409 });
      case "POST /fail":
        enter(cell, { Kind: "note", ID: id });
        return new Response("failing on purpose", { status: 500 });
      case "DELETE /account":
        try {
          cell.delete();
        } catch (error) {
          return new Response(String(error), { status: 500 });
        }
        break;
      case "GET /journal": {
        const entries = cell.sql.get<{ entries: string }>("SELECT json_group_array(json(entry) ORDER BY seq) AS entries FROM journal")?.entries;
        return new Response(entries, { status: entries === "[]" ? 404 : 200 }); // So that looking makes no cell.
      }
      default:
        return new Response(null, { status: 404 });
    }
    return new Response();
  },

  onTimer(name, _, cell) {
    if (name === nag) {
      throw new Error("failing on purpose");
    }
    pay(cell, name);
  },
  // A task that is lost pays too.
  onResult(name, _, cell) {
    pay(cell, name);
  },
  onMessage(socket, message, cell) {
    pay(cell, message.toString());
    cell.send(socket, message);
  },
  onClose: () => undefined,
  async onMail(from, letter, cell) {
    await sleep(randomInt(20)); // So that some mail is on its way at any moment.
    enter(cell, { Kind: "got", Letter: letter.toString().trim(), Peer: from });
  },
} satisfies App;
