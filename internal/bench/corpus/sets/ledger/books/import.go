package main

import (
	"context"
	"database/sql"
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// An oldInvoice comes from a business's earlier books.
type oldInvoice struct {
	Customer    customer
	Rate        float64
	Cents       int64
	IssuedOn    string `json:"issued_on"`
	PercentPaid int64  `json:"percent_paid"`
}

func (b *books) importInvoices(r *http.Request) (any, error) {
	var invoices []oldInvoice
	err := web.Decode(r, &invoices)
	for i := 0; err == nil && i < len(invoices); i++ {
		err = b.importInvoice(r.Context(), invoices[i])
	}
	return nil, err
}

func (b *books) importInvoice(ctx context.Context, old oldInvoice) error {
	var customerID string
	err := web.Scan(ctx, `SELECT id FROM customers WHERE name = ? AND email = ?`, old.Customer.Name, old.Customer.Email)(&customerID)
	if errors.Is(err, sql.ErrNoRows) {
		customerID, err = old.Customer.insert(ctx)
	}
	if err != nil {
		return err
	}
	id, err := b.insertInvoice(ctx, customerID, old.Customer.Currency, old.Rate)
	paid := old.Cents * old.PercentPaid / 100
	if err == nil && paid > 0 {
		err = insertPayment(ctx, web.NewID("pay"), id, paid, "imported", old.IssuedOn)
	}
	return errors.Join(err, insertLine(ctx, id, "Brought forward", 1, old.Cents),
		web.Exec(ctx, `UPDATE invoices SET total = ?1, paid = ?2, status = CASE ?2 WHEN 0 THEN 'open' WHEN ?1 THEN 'paid' ELSE 'part' END,
			issued_on = ?3, due_on = date(?3, '+30 days') WHERE id = ?4`, old.Cents, paid, old.IssuedOn, id))
}
