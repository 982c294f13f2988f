package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// A rateTable has the worth of each currency in euros.
type rateTable struct {
	worth   map[string]float64
	fetched time.Time
}

func (b *books) rate(ctx context.Context, currency string) (float64, error) {
	if currency == "EUR" {
		return 1, nil
	}
	table := b.rates.Load()
	if table == nil || !b.is("rates-cache") || time.Since(table.fetched) > time.Minute {
		table = &rateTable{fetched: time.Now()}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.ratesURL, nil)
		if err != nil {
			return 0, err
		}
		body, err := b.call(request)
		if err := errors.Join(err, json.Unmarshal(body, &table.worth)); err != nil {
			return 0, err
		}
		b.rates.Store(table)
	}
	if table.worth[currency] == 0 {
		return 0, web.Refuse(422, "that currency has no rate")
	}
	return table.worth[currency], nil
}

func (b *books) call(request *http.Request) ([]byte, error) {
	answer, err := b.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, errors.New(answer.Status)
	}
	return io.ReadAll(answer.Body)
}

func (b *books) mail(ctx context.Context, template, invoiceID string) error {
	letter, err := web.One(ctx, `SELECT email AS "to", number, total - paid AS balance, i.currency, due_on
		FROM invoices i JOIN customers c ON c.id = customer_id WHERE i.id = ?`, invoiceID)
	if err != nil {
		return err
	}
	letter["template"], letter["link"] = template, b.site+"/"+url.PathEscape(sluice.Cell(ctx))+"/invoices/"+invoiceID
	return b.send(ctx, template+":"+invoiceID, letter)
}

// send keeps a message for a service until that has taken it. The name is also its idempotency key.
func (b *books) send(ctx context.Context, name string, message web.Row) error {
	body, err := json.Marshal(message)
	return errors.Join(err, web.Exec(ctx, `INSERT INTO outbox (name, body) VALUES (?, ?)`, name, string(body)), b.post(ctx, name, string(body)))
}

func (b *books) post(ctx context.Context, name, body string) error {
	address := choose(strings.HasPrefix(name, "refund:"), b.refundsURL, b.mailURL)
	return sluice.Start(ctx, name, func(ctx context.Context) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Idempotency-Key", name)
		return b.call(request)
	})
}

// onSent starts a lost task again. A message that failed stays in the outbox, unsent.
func (b *books) onSent(ctx context.Context, name string, _ []byte, failure error) error {
	switch {
	case failure == nil:
		return web.Exec(ctx, `UPDATE outbox SET body = '', sent_at = ? WHERE name = ?`, web.Now(), name)
	case errors.Is(failure, sluice.ErrTaskLost):
		var body string
		if err := web.Scan(ctx, `SELECT body FROM outbox WHERE name = ?`, name)(&body); err != nil {
			return err
		}
		return b.post(ctx, name, body)
	}
	return nil
}
