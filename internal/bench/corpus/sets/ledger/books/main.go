// Books keeps the customers, invoices and payments of a small business in each cell. Its answers give money in cents.
package main

import (
	"cmp"
	"fmt"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"sluice.dev/sluice"
)

// release is set by the linker. Package ledger lists the names.
var release string

type books struct {
	release                       string
	client                        *http.Client
	ratesURL, mailURL, refundsURL string
	bankSecret, site              string
	now                           func() time.Time
	stretch                       func(secret, salt string, rounds int) string
	// leastNotice is the least time between an invoice and its reminder.
	leastNotice time.Duration
	rates       atomic.Pointer[rateTable]
}

func main() {
	b, err := newBooks(release, os.Getenv, &http.Client{Timeout: 10 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	sluice.Main(b.app())
}

func newBooks(release string, setting func(string) string, client *http.Client) (*books, error) {
	b := &books{release: release, client: client, now: time.Now, stretch: stretch, leastNotice: 20 * time.Second}
	for name, value := range map[string]*string{"LEDGER_RATES_URL": &b.ratesURL, "LEDGER_MAIL_URL": &b.mailURL,
		"LEDGER_REFUNDS_URL": &b.refundsURL, "LEDGER_BANK_SECRET": &b.bankSecret} {
		if *value = setting(name); *value == "" {
			return nil, fmt.Errorf("%s is not set", name)
		}
	}
	b.site = cmp.Or(setting(choose(b.is("localhost-links"), "LEDGER_SITE_URL", "LEDGER_SITE")), "http://localhost:3000")
	return b, nil
}

func (b *books) app() sluice.App {
	return sluice.App{Handler: b.routes(), Migrations: b.migrations(), OnTimer: b.remind, OnResult: b.onSent}
}

func (b *books) is(release string) bool { return b.release == release }

func (b *books) today() string { return b.now().UTC().Format(time.DateOnly) }

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}
