import { release } from "./release.js";

const base = `
CREATE TABLE staff (login TEXT PRIMARY KEY, role TEXT NOT NULL, salt TEXT NOT NULL, hash TEXT NOT NULL, active INTEGER NOT NULL DEFAULT 1);
CREATE TABLE sessions (digest TEXT PRIMARY KEY, login TEXT NOT NULL REFERENCES staff, created TEXT NOT NULL, expires TEXT NOT NULL);
CREATE TABLE patients (seq INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, name TEXT NOT NULL, born TEXT NOT NULL,
  phone TEXT, address TEXT, allergies TEXT, policy TEXT, created TEXT NOT NULL);
CREATE TABLE appointments (id TEXT PRIMARY KEY, patient TEXT NOT NULL REFERENCES patients (id) ON DELETE CASCADE, clinician TEXT NOT NULL,
  day TEXT NOT NULL, minute INTEGER NOT NULL, fee INTEGER NOT NULL, interpreter TEXT, cancelled INTEGER NOT NULL DEFAULT 0, created TEXT NOT NULL);
CREATE INDEX appointments_day ON appointments (day, clinician);
CREATE INDEX appointments_patient ON appointments (patient);
CREATE TABLE notes (id TEXT PRIMARY KEY, patient TEXT NOT NULL REFERENCES patients (id) ON DELETE CASCADE,
  author TEXT NOT NULL, text TEXT NOT NULL, created TEXT NOT NULL);
CREATE INDEX notes_patient ON notes (patient);
CREATE TABLE texts (id TEXT PRIMARY KEY, phone TEXT NOT NULL, text TEXT NOT NULL, state TEXT NOT NULL, created TEXT NOT NULL);
CREATE TABLE audit (at TEXT NOT NULL, login TEXT NOT NULL, action TEXT NOT NULL, subject TEXT NOT NULL);`;

const appended: Record<string, string[]> = {
  "slot-key": ["ALTER TABLE appointments ADD COLUMN slot TEXT; CREATE UNIQUE INDEX appointments_slot ON appointments (slot);"],
  "name-index": ["CREATE INDEX patients_name ON patients (name)"],
  "patient-language": ["ALTER TABLE patients ADD COLUMN language TEXT NOT NULL DEFAULT 'en'"],
};

export const migrations = [base, ...(appended[release] ?? [])];
