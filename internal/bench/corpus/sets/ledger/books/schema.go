package main

func (b *books) migrations() []string {
	all := []string{`
CREATE TABLE users (id TEXT PRIMARY KEY, email TEXT NOT NULL UNIQUE, role TEXT NOT NULL, password TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE TABLE sessions (key TEXT PRIMARY KEY, user_id TEXT NOT NULL REFERENCES users ON DELETE CASCADE, expires_at INTEGER NOT NULL);
CREATE INDEX sessions_by_expiry ON sessions (expires_at);
CREATE TABLE customers (id TEXT PRIMARY KEY, name TEXT NOT NULL, email TEXT NOT NULL, currency TEXT NOT NULL,
	deleted INTEGER NOT NULL DEFAULT 0, created_at INTEGER NOT NULL);
CREATE INDEX customers_by_name ON customers (name);
CREATE TABLE invoices (number INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, customer_id TEXT NOT NULL REFERENCES customers,
	status TEXT NOT NULL DEFAULT 'draft', currency TEXT NOT NULL, rate REAL NOT NULL, total INTEGER NOT NULL DEFAULT 0,
	paid INTEGER NOT NULL DEFAULT 0, issued_on TEXT, due_on TEXT, created_at INTEGER NOT NULL);
CREATE INDEX invoices_by_customer ON invoices (customer_id);
CREATE TABLE lines (invoice_id TEXT NOT NULL REFERENCES invoices (id) ON DELETE CASCADE, description TEXT NOT NULL,
	quantity INTEGER NOT NULL, price INTEGER NOT NULL);
CREATE INDEX lines_by_invoice ON lines (invoice_id);
CREATE TABLE payments (id TEXT PRIMARY KEY, invoice_id TEXT NOT NULL REFERENCES invoices (id), cents INTEGER NOT NULL,
	reference TEXT NOT NULL, received_on TEXT NOT NULL);
CREATE INDEX payments_by_invoice ON payments (invoice_id)`, `
CREATE TABLE notes (customer_id TEXT NOT NULL REFERENCES customers, text TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE TABLE outbox (name TEXT PRIMARY KEY, body TEXT NOT NULL, sent_at INTEGER)`, `
CREATE TABLE years (year INTEGER PRIMARY KEY, opening INTEGER NOT NULL, invoiced INTEGER NOT NULL, received INTEGER NOT NULL, closed_at INTEGER NOT NULL);
CREATE TABLE audit (user_id TEXT NOT NULL, action TEXT NOT NULL, created_at INTEGER NOT NULL)`}
	if added, ok := addedMigration[b.release]; ok {
		all = append(all, added)
	}
	return all
}

var addedMigration = map[string]string{
	"backfill-paid":     "UPDATE invoices SET paid = total WHERE id IN (SELECT invoice_id FROM payments);\n-- migrate:down",
	"date-index":        `CREATE INDEX invoices_by_date ON invoices (issued_on)`,
	"last-sign-in":      `ALTER TABLE users ADD COLUMN signed_in_at INTEGER`,
	"customer-language": `ALTER TABLE customers ADD COLUMN language TEXT NOT NULL DEFAULT 'en'`,
}
