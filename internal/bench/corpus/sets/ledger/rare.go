package ledger

import (
	"context"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// playRare does one of an owner's occasional chores in each visit. A chore removes only what it has made itself.
func playRare(ctx context.Context, traffic sets.Traffic) sets.Report {
	return traffic.Play(ctx, func(v *sets.Visit) {
		if s, ok := signIn(v, owner); ok {
			sets.Pick(v, export, closeYear, deleteCustomer, mergeCustomers, eraseCustomer, refund, employ, readAudit)(v, s)
		}
	})
}

func export(v *sets.Visit, _ session) {
	v.Get("/export/invoices.csv", nil)
	v.Get("/export/customers.csv", nil)
}

func closeYear(v *sets.Visit, s session) {
	year := "/years/" + s.day(-366)[:4]
	if v.Do(http.MethodPut, year, nil, nil, http.StatusCreated, http.StatusConflict) {
		v.Get("/years", nil)
	}
	if v.Chance(60) {
		v.Do(http.MethodDelete, year, nil, nil, http.StatusNoContent, http.StatusNotFound)
	}
}

func deleteCustomer(v *sets.Visit, _ session) {
	if customer, ok := addCustomer(v); ok {
		v.Do(http.MethodDelete, "/customers/"+customer.ID, nil, nil, http.StatusNoContent)
		v.Get("/customers", nil)
	}
}

func mergeCustomers(v *sets.Visit, _ session) {
	kept, ok := anyCustomer(v)
	if !ok {
		return
	}
	if double, ok := addCustomer(v); ok {
		addNote(v, double)
		v.Do(http.MethodPost, "/customers/"+double.ID+"/merge", web.Row{"into": kept.ID}, nil, http.StatusNoContent)
		v.Get("/customers/"+kept.ID, nil)
	}
}

func eraseCustomer(v *sets.Visit, _ session) {
	if customer, ok := addCustomer(v); ok {
		addNote(v, customer)
		v.Do(http.MethodPost, "/customers/"+customer.ID+"/erase", nil, nil, http.StatusNoContent)
		v.Get("/customers/"+customer.ID, nil)
	}
}

func refund(v *sets.Visit, _ session) {
	customer, ok := anyCustomer(v)
	if !ok {
		return
	}
	if invoice, ok := draft(v, customer); ok && issue(v, &invoice, 30) {
		if payment, ok := pay(v, invoice, invoice.Balance); ok {
			v.Do(http.MethodPost, "/payments/"+payment.ID+"/refund", web.Row{"cents": max(1, invoice.Balance/sets.Pick(v, 1, 2, 4))}, nil, http.StatusCreated)
		}
	}
}

// employ adds a user, who chooses a password and is later removed.
func employ(v *sets.Visit, s session) {
	var user record
	email := fmt.Sprintf("temp%d@example.com", v.Uint32())
	if !v.Do(http.MethodPost, "/users", credentials(v, email), &user, http.StatusCreated, http.StatusConflict) {
		return
	}
	if _, ok := signIn(v, email); ok {
		v.Do(http.MethodPut, "/me/password", web.Row{"old": credentials(v, email)["password"], "new": "a mock password"}, nil, http.StatusNoContent)
		v.Do(http.MethodPost, "/sessions", web.Row{"email": email, "password": "a mock password"}, nil, http.StatusCreated)
	}
	v.SignIn(s.Token)
	v.Do(http.MethodDelete, "/users/"+user.ID, nil, nil, http.StatusNoContent)
}

func readAudit(v *sets.Visit, _ session) {
	v.Get("/audit", nil)
	if _, ok := signIn(v, clerk); ok {
		v.Get("/audit", nil, http.StatusForbidden)
	}
}
