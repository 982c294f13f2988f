package main

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

func (b *books) exportInvoices(w http.ResponseWriter, r *http.Request) {
	limit := choose(b.is("export-one-page"), fmt.Sprint(" LIMIT ", pageSize), "")
	b.export(w, r, b.selectInvoices()+` WHERE status != 'draft' ORDER BY number DESC`+limit,
		"reference", "customer", "issued_on", "due_on", "currency", "total", "paid")
}

func (b *books) exportCustomers(w http.ResponseWriter, r *http.Request) {
	b.export(w, r, b.selectCustomers()+` WHERE NOT deleted ORDER BY rowid`, "id", "name", "email", "currency")
}

func (b *books) export(w http.ResponseWriter, r *http.Request, query string, columns ...string) {
	rows, err := web.All(r.Context(), query)
	if err != nil {
		web.Fail(w, err)
		return
	}
	records := [][]string{columns}
	for _, row := range rows {
		var record []string
		for _, column := range columns {
			record = append(record, fmt.Sprint(row[column]))
		}
		records = append(records, record)
	}
	w.Header().Set("Content-Type", "text/csv")
	if !b.is("export-unquoted") {
		_ = csv.NewWriter(w).WriteAll(records)
		return
	}
	for _, record := range records {
		_, _ = fmt.Fprintln(w, strings.Join(record, ","))
	}
}
