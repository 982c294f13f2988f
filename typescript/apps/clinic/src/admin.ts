// The rare routes, which only a practice's manager may use.
import type { Cell, Row } from "sluice";
import { z } from "zod";
import { booking, cancel, diary, record } from "./appointments.js";
import { audit, body, is, pageSize, refuse, type Routes } from "./common.js";
import { notesOf, patient, register, registration, update } from "./patients.js";
import { deregister } from "./services.js";
import { hire, member } from "./sessions.js";

function csv(rows: Row[]): Response {
  const field = (value: unknown) => (/[",\n]/.test(String(value)) && !is("csv-commas") ? `"${String(value).replaceAll('"', '""')}"` : value);
  const lines = [Object.keys(rows[0] ?? {}), ...rows.map((row) => Object.values(row))].map((line) => line.map(field).join());
  return new Response(lines.join("\r\n"), { headers: { "Content-Type": "text/csv; charset=utf-8" } });
}

const erase = (cell: Cell, id: string) => cell.sql.run("DELETE FROM patients WHERE id = ?", id);

export function admin(routes: Routes): void {
  const log = () => routes.get("/admin/audit", (c) => c.json({ items: c.env.sql.all("SELECT * FROM audit ORDER BY rowid DESC LIMIT ?", pageSize) }));
  if (is("audit-unguarded")) log();
  routes.use("/admin/*", (c, next) => (c.var.staff.role === "manager" ? next() : refuse(403, "only for managers")));
  if (!is("audit-unguarded")) log();

  routes.post("/admin/import", async (c) => {
    for (const { visits, ...given } of await body(c, z.array(registration.extend({ visits: z.array(booking) })))) {
      const id = register(c.env, given);
      for (const visit of visits) record(c.env, id, visit);
    }
    return c.body(null, 204);
  });

  routes.get("/admin/patients.csv", (c) => csv(c.env.sql.all("SELECT id, name, born, address, phone FROM patients ORDER BY seq")));

  routes.get("/admin/fees.csv", (c) => {
    const query = "SELECT id, day, clinician, fee FROM appointments WHERE NOT cancelled ORDER BY day, rowid LIMIT ?";
    return csv(c.env.sql.all(query, is("export-one-page") ? pageSize : -1));
  });

  routes.get("/admin/patients/:id/record", (c) => {
    const found = patient(c.env, c.req.param("id"));
    const name = is("record-filename") ? `filename="${found.name}.json"` : `filename*=UTF-8''${encodeURIComponent(found.name)}.json`;
    return c.json({ ...found, notes: notesOf(c.env, found.id) }, 200, { "Content-Disposition": `attachment; ${name}` });
  });

  routes.post("/admin/patients/:id/merge", async (c) => {
    const kept = patient(c.env, c.req.param("id"));
    const duplicate = patient(c.env, (await body(c, z.object({ duplicate: z.string() }))).duplicate);
    if (kept.id === duplicate.id) refuse(400, "those are one patient");
    for (const detail of ["phone", "address", "allergies", "policy"] as const) kept[detail] ??= duplicate[detail];
    update(c.env, kept);
    for (const table of is("merge-drops-notes") ? ["appointments"] : ["appointments", "notes"]) {
      c.env.sql.run(`UPDATE ${table} SET patient = ? WHERE patient = ?`, kept.id, duplicate.id);
    }
    for (const { id } of is("merge-deletes-both") ? [kept, duplicate] : [duplicate]) erase(c.env, id);
    audit(c, "merge", kept.id);
    return c.json(kept);
  });

  routes.delete("/admin/patients/:id", (c) => {
    const { id } = patient(c.env, c.req.param("id"));
    erase(c.env, id);
    audit(c, "erase", id);
    return is("erase-204-body") ? Response.json({ erased: id }, { status: 204 }) : c.body(null, 204);
  });

  routes.post("/admin/leavers", async (c) => {
    const leavers = (await body(c, z.array(z.string()))).map((id) => patient(c.env, id));
    const leaving = leavers.map(async ({ id, policy }) => {
      await deregister(c.env, policy);
      erase(c.env, id);
    });
    if (!is("leavers-unawaited")) await Promise.all(leaving);
    return c.json({ removed: leavers.length });
  });

  routes.post("/admin/absences", async (c) => {
    const given: { day: string; clinician?: string; login?: string } = await body(c, diary);
    const clinician = is("absence-cancels-all") ? given.login : given.clinician;
    const query = "SELECT id FROM appointments WHERE day = ? AND clinician = coalesce(?, clinician) AND NOT cancelled ORDER BY rowid";
    const affected = c.env.sql.all<{ id: string }>(query, given.day, clinician ?? null);
    for (const { id } of affected) cancel(c.env, id);
    audit(c, "absence", given.day);
    return c.json({ cancelled: affected.length });
  });

  routes.post("/admin/staff", async (c) => {
    await hire(c.env, await body(c, member));
    return c.body(null, 204);
  });

  routes.delete("/admin/staff/:login", (c) => {
    const login = c.req.param("login");
    if (c.env.sql.run("UPDATE staff SET active = 0 WHERE login = ?", login).changes === 0) refuse(404, "no such login");
    if (!is("dismissed-signed-in")) c.env.sql.run("DELETE FROM sessions WHERE login = ?", login);
    audit(c, "dismiss", login);
    return c.body(null, 204);
  });
}
