package main

import (
	"log/slog"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

const pageSize = 20

func (b *books) routes() http.Handler {
	mux := http.NewServeMux()
	staff := func(pattern string, h http.HandlerFunc) { mux.Handle(pattern, b.signedIn(h)) }
	owner := func(pattern string, h http.HandlerFunc) { staff(pattern, ownerOnly(h)) }
	mux.Handle("POST /signup", web.JSON(201, b.signUp))
	mux.Handle("POST /sessions", web.JSON(201, b.signIn))
	mux.Handle("POST /bank/notices", web.JSON(200, b.bankNotice))
	staff("DELETE /sessions/current", web.JSON(204, b.signOut))
	staff("GET /me", web.JSON(200, b.me))
	staff("PUT /me/password", web.JSON(204, b.changePassword))
	staff("GET /dashboard", web.JSON(200, b.dashboard))
	staff("GET /reports/sales", web.JSON(200, b.sales))
	staff("GET /customers", web.JSON(200, b.customers))
	staff("POST /customers", web.JSON(201, b.addCustomer))
	staff("GET /customers/{id}", web.JSON(200, b.customer))
	staff("POST /customers/{id}/notes", web.JSON(201, addNote))
	staff("GET /invoices", web.JSON(200, b.invoices))
	staff("POST /invoices", web.JSON(201, b.addDraft))
	staff("GET /invoices/{id}", web.JSON(200, b.invoice))
	staff("DELETE /invoices/{id}", web.JSON(204, discardDraft))
	staff("PUT /invoices/{id}/lines", web.JSON(200, b.editDraft))
	staff("POST /invoices/{id}/issue", web.JSON(200, b.issue))
	staff("POST /invoices/{id}/payments", web.JSON(201, b.pay))
	owner("POST /users", web.JSON(201, b.addClerk))
	owner("DELETE /users/{id}", web.JSON(204, b.removeClerk))
	owner("DELETE /customers/{id}", web.JSON(204, b.deleteCustomer))
	owner("POST /customers/{id}/merge", web.JSON(204, b.mergeCustomer))
	owner("POST /customers/{id}/erase", web.JSON(204, b.eraseCustomer))
	owner("POST /payments/{id}/refund", web.JSON(201, b.refund))
	owner("POST /import", web.JSON(204, b.importInvoices))
	owner("GET /export/invoices.csv", b.exportInvoices)
	owner("GET /export/customers.csv", b.exportCustomers)
	owner("GET /years", web.JSON(200, years))
	owner("PUT /years/{year}", web.JSON(201, b.closeYear))
	owner("DELETE /years/{year}", web.JSON(204, reopenYear))
	choose(b.is("audit-open"), staff, owner)("GET /audit", web.JSON(200, auditLog))
	if b.is("debtors-report") {
		staff("GET /reports/debtors", web.JSON(200, debtors))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path, ok := strings.CutSuffix(r.URL.Path, "/"); ok && path != "" && !b.is("trailing-slash") {
			r = r.Clone(r.Context())
			r.URL.Path = path
		}
		if b.is("watchdog-leak") {
			defer watch(r)()
		}
		mux.ServeHTTP(w, r)
	})
}

// watch logs a request that is slow to finish.
func watch(r *http.Request) (finish func()) {
	late := make(chan *http.Request)
	go func() {
		time.Sleep(5 * time.Second)
		late <- r
	}()
	return func() {
		select {
		case r := <-late:
			slog.WarnContext(r.Context(), "slow request", "method", r.Method)
		default:
		}
	}
}

// page answers with the page of a query's rows that the request asks for.
func page(r *http.Request, query string, args ...any) (any, error) {
	rows, err := web.All(r.Context(), query+` LIMIT ? OFFSET ?`, append(args, pageSize+1, (web.Number(r, "page", 1)-1)*pageSize)...)
	return web.Row{"items": rows[:min(len(rows), pageSize)], "more": len(rows) > pageSize}, err
}
