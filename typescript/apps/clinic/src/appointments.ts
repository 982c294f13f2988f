import type { Cell } from "sluice";
import { z } from "zod";
import { body, insert, is, newId, now, parse, refuse, type Routes } from "./common.js";
import { patient } from "./patients.js";
import { notify } from "./services.js";

const standardFee = is("higher-fee") ? 4900 : 4500;
/** The minutes of the day at which appointments may start. */
const starts = Array.from({ length: 27 }, (_, n) => 9 * 60 + 20 * n);

export const diary = z.object({ clinician: z.string(), day: z.iso.date() });
const plain = diary.extend({ minute: z.int().refine((minute) => starts.includes(minute)), fee: z.int().min(0).optional() });
export const booking = plain.extend({ interpreter: z.string().optional() });

type Appointment = z.infer<typeof booking> & { id: string; patient: string; cancelled: number };
const columns = "id, patient, clinician, day, minute, fee, interpreter, cancelled, created";

const shown = (row: Appointment) => ({ ...row, cancelled: is("numeric-flags") ? row.cancelled : row.cancelled === 1 });
const when = ({ day, minute }: Appointment) => `${day} at ${Math.floor(minute / 60)}:${String(minute % 60).padStart(2, "0")}`;
const lookUp = (cell: Cell, id: string) => cell.sql.get<Appointment>(`SELECT ${columns} FROM appointments WHERE id = ?`, id);
const appointment = (cell: Cell, id: string) => lookUp(cell, id) ?? refuse(404, "no such appointment");

function free(cell: Cell, { clinician, day }: z.infer<typeof diary>): number[] {
  const query = "SELECT minute FROM appointments WHERE day = ? AND clinician = ? AND NOT cancelled";
  if (is("slots-in-sql")) {
    const rest = `SELECT value AS minute FROM json_each(?) EXCEPT ${query} ORDER BY 1`;
    return cell.sql.all<Appointment>(rest, JSON.stringify(starts), day, clinician).map((row) => row.minute);
  }
  const taken = new Set(cell.sql.all<Appointment>(query, day, clinician).map((row) => row.minute));
  return starts.filter((minute) => !taken.has(minute));
}

export function record(cell: Cell, patient: string, given: z.infer<typeof booking>): string {
  const id = newId("apt");
  const fee = is("waived-fee") && !given.fee ? standardFee : (given.fee ?? standardFee);
  const slot = is("slot-key") ? { slot: `${given.clinician} ${given.day} ${given.minute}` } : {};
  insert(cell, "appointments", { ...given, ...slot, id, patient, fee, created: now() });
  return id;
}

export function cancel(cell: Cell, id: string): void {
  const found = appointment(cell, id);
  if (found.cancelled) return;
  cell.sql.run("UPDATE appointments SET cancelled = 1 WHERE id = ?", id);
  cell.cancelTimer(id);
  notify(cell, patient(cell, found.patient), `your appointment on ${when(found)} is cancelled`);
}

/** Each appointment has a timer of its name, on the day before. */
export function onTimer(id: string, _payload: Buffer, cell: Cell): void {
  const found = lookUp(cell, id);
  if (found) notify(cell, patient(cell, found.patient), `we expect you on ${when(found)}`);
}

export function appointments(routes: Routes): void {
  routes.get("/slots", (c) => {
    const minutes = free(c.env, parse(diary, c.req.query()));
    return c.json({ minutes: is("slots-sorted") ? minutes.sort() : minutes });
  });

  routes.get("/appointments", (c) => {
    const flag = is("false-is-true") ? z.coerce.boolean() : z.stringbool();
    const { day, cancelled } = parse(z.object({ day: z.iso.date(), cancelled: flag.default(false) }), c.req.query());
    const query = `SELECT ${columns} FROM appointments WHERE day = ? AND (? OR NOT cancelled) ORDER BY minute, rowid`;
    return c.json({ items: c.env.sql.all<Appointment>(query, day, cancelled).map(shown) });
  });

  routes.post("/patients/:id/appointments", async (c) => {
    const given = await body(c, is("interpreter-stripped") ? plain : booking);
    const who = patient(c.env, c.req.param("id"));
    if (!free(c.env, given).includes(given.minute)) refuse(409, "that time is taken");
    const booked = appointment(c.env, record(c.env, who.id, given));
    c.env.setTimer(booked.id, Date.parse(`${booked.day}T10:00:00Z`) - 24 * 60 * 60 * 1000);
    notify(c.env, who, `you are booked for ${when(booked)}${is("fuller-texts") ? ` with ${booked.clinician}` : ""}`);
    return c.json(shown(booked), 201);
  });

  routes.post("/appointments/:id/cancellation", (c) => {
    cancel(c.env, c.req.param("id"));
    return c.json(shown(appointment(c.env, c.req.param("id"))));
  });
}
