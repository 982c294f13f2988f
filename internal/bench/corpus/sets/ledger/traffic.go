package ledger

import (
	"context"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// A record is what visits need of a customer, an invoice, a payment or a user.
type record struct {
	ID, Currency string
	Balance      int
}

type listing struct {
	Items []record
	More  bool
}

func play(ctx context.Context, traffic sets.Traffic) sets.Report {
	return traffic.Play(ctx, func(v *sets.Visit) {
		if v.Chance(10) {
			notifyPayment(v)
			return
		}
		if v.Chance(4) {
			v.Do(http.MethodPost, "/sessions", web.Row{"email": owner, "password": "mistyped"}, nil, http.StatusUnauthorized)
		}
		s, ok := signIn(v, sets.Pick(v, owner, owner, owner, clerk, clerk, bookkeeper))
		if !ok {
			return
		}
		switch n := v.IntN(100); {
		case n < 35:
			bill(v)
		case n < 55:
			collect(v)
		case n < 80:
			review(v, s)
		default:
			tendCustomer(v)
		}
		if v.Chance(25) && v.Do(http.MethodDelete, "/sessions/current", nil, nil, http.StatusNoContent) && v.Chance(40) {
			v.Get("/dashboard", nil, http.StatusUnauthorized) // from a tab that was left open
		}
	})
}

func signIn(v *sets.Visit, email string) (s session, ok bool) {
	ok = v.Do(http.MethodPost, "/sessions", credentials(v, email), &s, http.StatusCreated)
	v.SignIn(s.Token)
	return s, ok
}

// pick returns a record of a list's first page.
func pick(v *sets.Visit, path string) (record, bool) {
	var list listing
	if !v.Get(path, &list) || len(list.Items) == 0 {
		return record{}, false
	}
	return sets.Pick(v, list.Items...), true
}

func addCustomer(v *sets.Visit) (customer record, ok bool) {
	ok = v.Do(http.MethodPost, "/customers", newCustomer(v), &customer, http.StatusCreated)
	return customer, ok
}

func anyCustomer(v *sets.Visit) (record, bool) {
	if customer, ok := pick(v, "/customers"); ok && v.Chance(80) {
		return customer, true
	}
	return addCustomer(v)
}

func draft(v *sets.Visit, customer record) (invoice record, ok bool) {
	ok = v.Do(http.MethodPost, "/invoices", web.Row{"customer": customer.ID, "lines": newLines(v, customer.Currency)}, &invoice, http.StatusCreated)
	return invoice, ok
}

func issue(v *sets.Visit, invoice *record, days int) bool {
	return v.Do(http.MethodPost, "/invoices/"+invoice.ID+"/issue", web.Row{"days": days}, invoice)
}

// pay may find that someone else has recorded a payment first.
func pay(v *sets.Visit, invoice record, cents int) (payment record, ok bool) {
	ok = v.Do(http.MethodPost, "/invoices/"+invoice.ID+"/payments", web.Row{"cents": cents}, &payment, http.StatusCreated, http.StatusConflict)
	return payment, ok
}

func bill(v *sets.Visit) {
	customer, ok := anyCustomer(v)
	if !ok {
		return
	}
	invoice, ok := draft(v, customer)
	if ok && v.Chance(12) { // a false start
		first := invoice
		invoice, ok = draft(v, customer)
		v.Do(http.MethodDelete, "/invoices/"+first.ID, nil, nil, http.StatusNoContent)
	}
	if !ok {
		return
	}
	if v.Chance(30) {
		v.Do(http.MethodPut, "/invoices/"+invoice.ID+"/lines", newLines(v, customer.Currency), nil)
	}
	days := sets.Pick(v, 0, 0, 14, 30, 30)
	if v.Chance(90) && issue(v, &invoice, days) && days == 0 && v.Chance(70) {
		pay(v, invoice, invoice.Balance)
		v.Get("/invoices/"+invoice.ID, nil)
	}
}

func collect(v *sets.Visit) {
	if invoice, ok := pick(v, "/invoices?unpaid=1"); ok {
		pay(v, invoice, max(1, invoice.Balance/sets.Pick(v, 1, 1, 2)))
		v.Get("/invoices/"+invoice.ID, nil)
	}
}

// notifyPayment is the bank telling of a transfer, which it sometimes does twice.
func notifyPayment(v *sets.Visit) {
	if _, ok := signIn(v, owner); !ok {
		return
	}
	invoice, ok := pick(v, "/invoices?unpaid=1")
	if !ok {
		return
	}
	v.SignIn(bankSecret)
	notice := web.Row{"transfer": fmt.Sprint("T", v.Uint32()), "invoice": invoice.ID, "cents": max(1, invoice.Balance/sets.Pick(v, 1, 2, 3))}
	for range sets.Pick(v, 1, 1, 2) {
		v.Do(http.MethodPost, "/bank/notices", notice, nil)
	}
}

func review(v *sets.Visit, s session) {
	slash := sets.Pick(v, "", "", "", "/") // the mobile app ends its paths with one
	v.Get("/me"+slash, nil)
	v.Get("/dashboard"+slash, nil)
	var list listing
	if v.Get("/invoices"+slash, &list) && len(list.Items) > 0 {
		v.Get("/invoices/"+sets.Pick(v, list.Items...).ID+slash, nil, http.StatusOK, http.StatusNotFound)
	}
	if list.More && v.Chance(30) {
		v.Get("/invoices"+slash+"?page=2", nil)
	}
	if v.Chance(50) {
		v.Get("/reports/sales"+slash+"?from="+s.day(-sets.Pick(v, 7, 30, 365))+"&to="+s.Today, nil)
	}
}

func tendCustomer(v *sets.Visit) {
	customer, ok := anyCustomer(v)
	if !ok {
		return
	}
	if v.Chance(40) {
		addNote(v, customer)
	}
	v.Get("/customers/"+customer.ID, nil)
	v.Get("/invoices?unpaid=1&customer="+customer.ID, nil)
}

func addNote(v *sets.Visit, customer record) {
	text := sets.Pick(v, "Prefers a call in the morning.", "Has moved to 12 Example Street.", "Wants an order number on each invoice.")
	v.Do(http.MethodPost, "/customers/"+customer.ID+"/notes", web.Row{"text": text}, nil, http.StatusCreated)
}
