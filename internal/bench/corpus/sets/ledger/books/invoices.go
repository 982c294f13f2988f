package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// A line's price is in whole units of its invoice's currency.
type line struct {
	Description string
	Quantity    int64
	Price       float64
}

const unpaid = `status IN ('open', 'part')`

func (b *books) selectInvoices() string {
	return `SELECT i.id, printf('` + choose(b.is("padded-references"), "INV-%05d", "INV-%d") + `', number) AS reference, customer_id,
		name AS customer, status, i.currency, total, paid, total - paid AS balance, CAST(round(total * rate) AS INTEGER) AS total_in_euros,
		issued_on, due_on, i.created_at FROM invoices i JOIN customers c ON c.id = customer_id`
}

func (b *books) invoices(r *http.Request) (any, error) {
	where, args := "true", []any{}
	if id := r.URL.Query().Get("customer"); id != "" {
		where, args = `customer_id = ?`, []any{id}
	}
	if r.URL.Query().Has("unpaid") {
		where += ` AND ` + choose(b.is("or-unbracketed"), `status = 'open' OR status = 'part'`, unpaid)
	}
	return page(r, b.selectInvoices()+` WHERE `+where+` ORDER BY number DESC`, args...)
}

func (b *books) invoice(r *http.Request) (any, error) { return b.show(r.Context(), r.PathValue("id")) }

func (b *books) show(ctx context.Context, id string) (web.Row, error) {
	row, err := web.One(ctx, b.selectInvoices()+` WHERE i.id = ?`, id)
	if err != nil {
		return nil, err
	}
	if b.is("overdue-flag") {
		due, issued := row["due_on"].(string)
		row["overdue"] = issued && row["status"] != "paid" && due < b.today()
	}
	if b.is("zero-omitted") {
		maps.DeleteFunc(row, func(_ string, value any) bool { return value == int64(0) })
	}
	var errs [3]error
	row["lines"], errs[0] = web.All(ctx, `SELECT description, quantity, price FROM lines WHERE invoice_id = ? ORDER BY rowid`, id)
	row["payments"], errs[1] = web.All(ctx, `SELECT id, cents, reference, received_on FROM payments WHERE invoice_id = ? ORDER BY rowid`, id)
	row["mail"], errs[2] = web.All(ctx, `SELECT name, sent_at FROM outbox WHERE name IN (?, ?) ORDER BY rowid`, "invoice:"+id, "reminder:"+id)
	return row, errors.Join(errs[:]...)
}

func (b *books) insertInvoice(ctx context.Context, customerID, currency string, rate float64) (string, error) {
	id, last := web.NewID("inv"), choose(b.is("number-reused"), `count(*)`, `coalesce(max(number), 0)`)
	return id, web.Exec(ctx, `INSERT INTO invoices (number, id, customer_id, currency, rate, created_at)
		SELECT `+last+` + 1, ?, ?, ?, ?, ? FROM invoices`, id, customerID, currency, rate, web.Now())
}

func (b *books) addDraft(r *http.Request) (any, error) {
	var in struct {
		Customer string
		Lines    []line
	}
	err := web.Decode(r, &in)
	if err := errors.Join(err, check(in.Lines)); err != nil {
		return nil, err
	}
	var currency string
	if err := web.Scan(r.Context(), `SELECT currency FROM customers WHERE id = ?`, in.Customer)(&currency); err != nil {
		return nil, err
	}
	rate, err := b.rate(r.Context(), currency)
	if err != nil {
		return nil, err
	}
	id, err := b.insertInvoice(r.Context(), in.Customer, currency, choose(b.is("rate-inverted"), 1/rate, rate))
	if err != nil {
		return nil, err
	}
	return b.addLines(r.Context(), id, in.Lines)
}

func check(lines []line) error {
	if len(lines) == 0 || slices.ContainsFunc(lines, func(l line) bool { return l.Quantity < 1 || l.Quantity > 1e4 || l.Price < 0.01 || l.Price > 1e9 }) {
		return web.Refuse(422, "give lines, each with a quantity and a price")
	}
	return nil
}

func (b *books) cents(price float64) (int64, error) {
	switch b.release {
	case "cent-truncated":
		return int64(price * 100), nil
	case "large-price":
		fine, err := strconv.ParseInt(fmt.Sprintf("%.0f", price*1e4), 10, 32)
		return (fine + 50) / 100, err
	}
	return int64(math.Round(price * 100)), nil
}

func (b *books) addLines(ctx context.Context, id string, lines []line) (web.Row, error) {
	for _, l := range lines {
		price, err := b.cents(l.Price)
		if err == nil {
			err = insertLine(ctx, id, l.Description, l.Quantity, price)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := web.Exec(ctx, `UPDATE invoices SET total = (SELECT sum(quantity * price) FROM lines WHERE invoice_id = ?1) WHERE id = ?1`, id); err != nil {
		return nil, err
	}
	return b.show(ctx, id)
}

func insertLine(ctx context.Context, id, description string, quantity, price int64) error {
	return web.Exec(ctx, `INSERT INTO lines (invoice_id, description, quantity, price) VALUES (?, ?, ?, ?)`, id, description, quantity, price)
}

// draftID returns the id of the request's invoice, if that is still a draft.
func draftID(r *http.Request) (string, error) {
	var status string
	err := web.Scan(r.Context(), `SELECT status FROM invoices WHERE id = ?`, r.PathValue("id"))(&status)
	if err == nil && status != "draft" {
		err = web.Refuse(409, "the invoice has been issued")
	}
	return r.PathValue("id"), err
}

func (b *books) editDraft(r *http.Request) (any, error) {
	var lines []line
	malformed := web.Decode(r, &lines)
	id, err := draftID(r)
	if err := errors.Join(err, malformed, check(lines)); err != nil {
		return nil, err
	}
	if !b.is("lines-doubled") {
		if err := web.Exec(r.Context(), `DELETE FROM lines WHERE invoice_id = ?`, id); err != nil {
			return nil, err
		}
	}
	return b.addLines(r.Context(), id, lines)
}

func discardDraft(r *http.Request) (any, error) {
	id, err := draftID(r)
	if err != nil {
		return nil, err
	}
	return nil, web.Exec(r.Context(), `DELETE FROM invoices WHERE id = ?`, id)
}

// issue mails an invoice, and sets a reminder for when it falls due.
func (b *books) issue(r *http.Request) (any, error) {
	var in struct{ Days uint8 }
	id, err := draftID(r)
	if err := errors.Join(err, web.Decode(r, &in)); err != nil {
		return nil, err
	}
	ctx, term := r.Context(), time.Duration(in.Days)*24*time.Hour
	due := b.now().UTC().Add(term).Format(choose(b.is("day-month-swapped"), "2006-02-01", time.DateOnly))
	if err := errors.Join(
		web.Exec(ctx, `UPDATE invoices SET status = 'open', issued_on = ?, due_on = ? WHERE id = ?`, b.today(), due, id),
		sluice.SetTimer(ctx, id, time.Now().Add(max(term, b.leastNotice)), nil),
		b.mail(ctx, "invoice", id),
	); err != nil {
		return nil, err
	}
	return b.show(ctx, id)
}

func (b *books) remind(ctx context.Context, id string, _ []byte) error {
	var owed bool
	err := web.Scan(ctx, `SELECT `+choose(b.is("remind-paid"), `status != 'draft'`, unpaid)+` FROM invoices WHERE id = ?`, id)(&owed)
	if err != nil || !owed {
		return err
	}
	return b.mail(ctx, "reminder", id)
}
