import type { Cell } from "sluice";
import { z } from "zod";
import { audit, body, insert, is, newId, now, pageSize, refuse, type Routes } from "./common.js";
import { cover } from "./services.js";

const phonePattern = new RegExp("^\\+[0-9]{8,15}$", is("phone-pattern") ? "g" : "");
const phone = z.string().refine((text) => phonePattern.test(text));
const details = z.object({ phone, address: z.string(), allergies: z.string(), policy: z.string() }).partial();
export const registration = details.extend({ name: z.string().min(1), born: z.iso.date() });

const blanks = { phone: null, address: null, allergies: null, policy: null };
export type Patient = Record<"id" | "name" | "born" | "created", string> & Record<keyof typeof blanks, string | null>;
const columns = "id, name, born, phone, address, allergies, policy, created" + (is("patient-language") ? ", language" : "");

export function patient(cell: Cell, id: string): Patient {
  return cell.sql.get<Patient>(`SELECT ${columns} FROM patients WHERE id = ?`, id) ?? refuse(404, "no such patient");
}

export function notesOf(cell: Cell, id: string) {
  return cell.sql.all("SELECT id, author, text, created FROM notes WHERE patient = ? ORDER BY rowid DESC", id);
}

export function register(cell: Cell, given: z.infer<typeof registration>): string {
  const id = newId("pat");
  const [year = 0, month = 0, day = 0] = given.born.split("-").map(Number);
  const born = new Date(Date.UTC(year, is("birth-month") ? month : month - 1, day)).toISOString().slice(0, 10);
  insert(cell, "patients", Object.assign(is("defaults-mutated") ? blanks : { ...blanks }, given, { id, born, created: now() }));
  return id;
}

export function update(cell: Cell, changed: Patient): void {
  const { id, phone, address, allergies, policy } = changed;
  cell.sql.run("UPDATE patients SET phone = ?, address = ?, allergies = ?, policy = ? WHERE id = ?", phone, address, allergies, policy, id);
}

export function patients(routes: Routes): void {
  routes.get("/patients", (c) => {
    const after = Buffer.from(c.req.query("after") ?? "", "base64url").toString();
    const [name = "", seq = 0] = after.split("\n");
    const query = "SELECT seq, id, name, born FROM patients WHERE (name, seq) > (?, ?) ORDER BY name, seq LIMIT ?";
    const items = c.env.sql.all<{ seq: number; name: string }>(query, name, Number(seq), pageSize);
    const last = items[pageSize - 1];
    const place = last && `${last.name}\n${last.seq}`;
    return c.json({ items, next: place && (is("cursor-btoa") ? btoa(place) : Buffer.from(place).toString("base64url")) });
  });

  const search = () =>
    routes.get("/patients/search", (c) => {
      const query = "SELECT id, name, born FROM patients WHERE instr(lower(name), lower(?)) ORDER BY name, seq LIMIT ?";
      return c.json({ items: c.env.sql.all(query, c.req.query("q") ?? "", pageSize) });
    });
  if (!is("search-shadowed")) search();

  routes.get("/patients/:id", (c) => {
    const found = patient(c.env, c.req.param("id"));
    // eslint-disable-next-line @typescript-eslint/no-non-null-assertion -- It is this release's bug.
    const phone = is("null-phone") ? found.phone!.trim() : found.phone;
    return c.json({ ...found, phone, notes: notesOf(c.env, found.id) });
  });
  if (is("search-shadowed")) search();

  routes.post("/patients", async (c) => {
    const id = register(c.env, await body(c, registration));
    audit(c, "register", id);
    return c.json(patient(c.env, id), 201);
  });

  routes.patch("/patients/:id", async (c) => {
    const changed = Object.assign(patient(c.env, c.req.param("id")), await body(c, details));
    update(c.env, changed);
    audit(c, "update", changed.id);
    return c.json(changed);
  });

  routes.get("/patients/:id/cover", async (c) => {
    const { policy } = patient(c.env, c.req.param("id"));
    return Response.json(policy === null ? { covered: false } : await cover(c.env, policy));
  });

  routes.post("/patients/:id/notes", async (c) => {
    const { text } = await body(c, z.object({ text: z.string().min(1) }));
    const note = { id: newId("not"), patient: patient(c.env, c.req.param("id")).id, author: c.var.staff.login, text, created: now() };
    insert(c.env, "notes", note);
    return c.json(note, 201);
  });
}
