package main

import (
	"context"
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// record books a payment, and returns it with what is left to pay.
func (b *books) record(ctx context.Context, invoiceID string, cents int64, reference string) (web.Row, error) {
	id := web.NewID("pay")
	settled := choose(b.is("part-is-paid"), `?1 > 0`, `paid + ?1 >= total`)
	row, err := web.One(ctx, `UPDATE invoices SET paid = paid + ?1, status = iif(`+settled+`, 'paid', 'part')
		WHERE id = ?2 AND status != 'draft' RETURNING status, total - paid AS balance`, cents, invoiceID)
	if err != nil {
		return nil, err
	}
	row["id"] = id
	return row, insertPayment(ctx, id, invoiceID, cents, reference, b.today())
}

func insertPayment(ctx context.Context, id, invoiceID string, cents int64, reference, day string) error {
	return web.Exec(ctx, `INSERT INTO payments (id, invoice_id, cents, reference, received_on) VALUES (?, ?, ?, ?, ?)`, id, invoiceID, cents, reference, day)
}

func (b *books) pay(r *http.Request) (any, error) {
	var in struct{ Cents int64 }
	var balance int64
	if err := errors.Join(web.Decode(r, &in), web.Scan(r.Context(), `SELECT total - paid FROM invoices WHERE id = ?`, r.PathValue("id"))(&balance)); err != nil {
		return nil, err
	}
	if in.Cents < 1 || in.Cents > balance {
		return nil, web.Refuse(409, "that is not owed")
	}
	return b.record(r.Context(), r.PathValue("id"), in.Cents, "by hand")
}

// bankNotice books a transfer, even one that overpays, since the money has arrived.
func (b *books) bankNotice(r *http.Request) (any, error) {
	if !same(bearer(r), b.bankSecret) {
		return nil, errSignIn
	}
	var in struct {
		Transfer, Invoice string
		Cents             int64
	}
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	var known bool
	err := web.Scan(r.Context(), `SELECT count(*) > 0 FROM payments WHERE invoice_id = ? AND reference = ?`, in.Invoice, in.Transfer)(&known)
	if err == nil && (!known || b.is("notice-twice")) {
		_, err = b.record(r.Context(), in.Invoice, in.Cents, in.Transfer)
	}
	return web.Row{"received": true}, err
}

// refund returns some of a payment, and credits the invoice with as much.
func (b *books) refund(r *http.Request) (any, error) {
	var in struct{ Cents int64 }
	var invoiceID string
	var whole, left int64
	ctx, payment := r.Context(), r.PathValue("id")
	if err := errors.Join(web.Decode(r, &in), web.Scan(ctx, `SELECT invoice_id, cents, (SELECT sum(cents) FROM payments
		WHERE invoice_id = p.invoice_id AND p.id IN (id, reference)) FROM payments p WHERE id = ?`, payment)(&invoiceID, &whole, &left)); err != nil {
		return nil, err
	}
	if in.Cents < 1 || in.Cents > left {
		return nil, web.Refuse(409, "that was not paid")
	}
	id := web.NewID("pay")
	return web.Row{"id": id, "cents": in.Cents}, errors.Join(
		insertPayment(ctx, id, invoiceID, -in.Cents, payment, b.today()),
		insertLine(ctx, invoiceID, "Refund", 1, -in.Cents),
		web.Exec(ctx, `UPDATE invoices SET total = total - ?1, paid = paid - ?1 WHERE id = ?2`, in.Cents, invoiceID),
		b.send(ctx, "refund:"+id, web.Row{"payment": payment, "cents": choose(b.is("refund-in-full"), whole, in.Cents)}))
}
