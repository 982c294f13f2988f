package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

type customer struct{ Name, Email, Currency string }

func (c customer) insert(ctx context.Context) (string, error) {
	if c.Name == "" || len(c.Currency) != 3 {
		return "", web.Refuse(422, "give a name and a currency")
	}
	id := web.NewID("cus")
	return id, web.Exec(ctx, `INSERT INTO customers (id, name, email, currency, created_at) VALUES (?, ?, ?, ?, ?)`, id, c.Name, c.Email, c.Currency, web.Now())
}

func (b *books) selectCustomers() string {
	return `SELECT id, name, email, currency, created_at` + choose(b.is("customer-language"), ", language", "") + ` FROM customers`
}

func (b *books) customers(r *http.Request) (any, error) {
	return page(r, b.selectCustomers()+` WHERE NOT deleted ORDER BY rowid DESC`)
}

func (b *books) customer(r *http.Request) (any, error) {
	row, err := web.One(r.Context(), b.selectCustomers()+` WHERE id = ?`, r.PathValue("id"))
	if err == nil {
		row["notes"], err = web.All(r.Context(), `SELECT text, created_at FROM notes WHERE customer_id = ? ORDER BY rowid DESC LIMIT 20`, row["id"])
	}
	return row, err
}

// addCustomer also says how many customers had that name already.
func (b *books) addCustomer(r *http.Request) (any, error) {
	var in customer
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	query, args := `SELECT count(*) FROM customers WHERE name = ?`, []any{in.Name}
	if b.is("apostrophe") {
		query, args = fmt.Sprintf(`SELECT count(*) FROM customers WHERE name = '%s'`, in.Name), nil
	}
	var namesakes int
	if err := web.Scan(r.Context(), query, args...)(&namesakes); err != nil {
		return nil, err
	}
	id, err := in.insert(r.Context())
	return web.Row{"id": id, "name": in.Name, "currency": in.Currency, "namesakes": namesakes}, err
}

func addNote(r *http.Request) (any, error) {
	var in struct{ Text string }
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	return web.One(r.Context(), `INSERT INTO notes (customer_id, text, created_at) SELECT id, ?, ? FROM customers WHERE id = ?
		RETURNING text, created_at`, in.Text, web.Now(), r.PathValue("id"))
}

// deleteCustomer only hides the customer, whose invoices must be kept.
func (b *books) deleteCustomer(r *http.Request) (any, error) {
	where := choose(b.is("delete-everyone"), `EXISTS (SELECT 1 FROM customers WHERE id = ?)`, `id = ?`)
	return nil, web.Change(r.Context(), `UPDATE customers SET deleted = 1 WHERE `+where, r.PathValue("id"))
}

func (b *books) mergeCustomer(r *http.Request) (any, error) {
	var in struct{ Into string }
	if err := web.Decode(r, &in); err != nil {
		return nil, err
	}
	ctx, id := r.Context(), r.PathValue("id")
	err := web.Change(ctx, `UPDATE customers SET deleted = 1 WHERE id = ?1 AND EXISTS (SELECT 1 FROM customers WHERE id = ?2 AND id != ?1)`, id, in.Into)
	if err == nil && !b.is("merge-loses-notes") {
		err = web.Exec(ctx, `UPDATE notes SET customer_id = ? WHERE customer_id = ?`, in.Into, id)
	}
	if err != nil {
		return nil, err
	}
	return nil, errors.Join(web.Exec(ctx, `UPDATE invoices SET customer_id = ? WHERE customer_id = ?`, in.Into, id), dropNotes(ctx, id))
}

func (b *books) eraseCustomer(r *http.Request) (any, error) {
	err := web.Change(r.Context(), `UPDATE customers SET name = 'Erased', email = '', deleted = 1 WHERE id = ?`, r.PathValue("id"))
	if err != nil || b.is("erase-keeps-notes") {
		return nil, err
	}
	return nil, dropNotes(r.Context(), r.PathValue("id"))
}

func dropNotes(ctx context.Context, customerID string) error {
	return web.Exec(ctx, `DELETE FROM notes WHERE customer_id = ?`, customerID)
}
