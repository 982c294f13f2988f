package main

import (
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// euros is the SQL for a sum of amounts in their invoices' currencies.
func euros(amount string) string {
	return `CAST(total(round((` + amount + `) * rate)) AS INTEGER)`
}

func (b *books) dashboard(r *http.Request) (any, error) {
	return web.One(r.Context(), `SELECT count(*) AS unpaid, `+euros(`total - paid`)+` AS owed, `+euros(`(total - paid) * (due_on < ?)`)+` AS overdue
		FROM invoices WHERE `+unpaid, b.today())
}

func (b *books) sales(r *http.Request) (any, error) {
	months, err := web.All(r.Context(), `SELECT substr(issued_on, 1, 7) AS month, count(*) AS invoices, `+euros(`total`)+` AS sales
		FROM invoices WHERE issued_on >= ? AND issued_on `+choose(b.is("last-day-missing"), "<", "<=")+` ? GROUP BY month ORDER BY month`,
		r.URL.Query().Get("from"), r.URL.Query().Get("to"))
	return web.Row{"months": months}, err
}

func debtors(r *http.Request) (any, error) {
	return page(r, `SELECT c.id, name, `+euros(`total - paid`)+` AS owed FROM invoices JOIN customers c ON c.id = customer_id
		WHERE `+unpaid+` GROUP BY c.rowid ORDER BY owed DESC`)
}

const yearColumns = `year, opening, invoiced, received, opening + invoiced - received AS closing, closed_at`

func years(r *http.Request) (any, error) {
	return page(r, `SELECT `+yearColumns+` FROM years ORDER BY year DESC`)
}

// closeYear fixes what customers owed at the start of a year, and what they were billed and paid in it.
func (b *books) closeYear(r *http.Request) (any, error) {
	year, err := strconv.Atoi(r.PathValue("year"))
	if err != nil || year < 1900 || year >= b.now().UTC().Year() {
		return nil, web.Refuse(422, "that year has not ended")
	}
	movements := func(from, to string) (invoiced, received int64, err error) {
		err = web.Scan(r.Context(), `SELECT (SELECT `+euros(`total`)+` FROM invoices WHERE issued_on >= ?1 AND issued_on < ?2),
			(SELECT `+euros(`cents`)+` FROM payments JOIN invoices i ON i.id = `+choose(b.is("close-year-sql"), "invoice", "invoice_id")+`
			WHERE received_on >= ?1 AND received_on < ?2)`, from, to)(&invoiced, &received)
		return invoiced, received, err
	}
	start, end := fmt.Sprint(year, "-01-01"), fmt.Sprint(year+1, "-01-01")
	invoicedBefore, receivedBefore, errBefore := movements("", start)
	invoiced, received, err := movements(choose(b.is("opening-twice"), "", start), end)
	if err := errors.Join(errBefore, err); err != nil {
		return nil, err
	}
	row, err := web.One(r.Context(), `INSERT INTO years (year, opening, invoiced, received, closed_at) VALUES (?, ?, ?, ?, ?)
		ON CONFLICT DO NOTHING RETURNING `+yearColumns, year, invoicedBefore-receivedBefore, invoiced, received, web.Now())
	return row, choose(errors.Is(err, sql.ErrNoRows), web.Refuse(409, "that year is closed"), err)
}

func reopenYear(r *http.Request) (any, error) {
	return nil, web.Change(r.Context(), `DELETE FROM years WHERE year = ?`, r.PathValue("year"))
}
