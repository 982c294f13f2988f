package ledger

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// Each business has these users. The bookkeeper typed their address with capitals.
const (
	owner      = "owner@example.com"
	clerk      = "clerk@example.com"
	bookkeeper = "Book.Keeper@example.com"
)

// A session is the answer to signing in.
type session struct{ Token, Today string }

// day returns the date so many days from the session's.
func (s session) day(days int) string {
	today, _ := time.Parse(time.DateOnly, s.Today)
	return today.AddDate(0, 0, days).Format(time.DateOnly)
}

func credentials(v *sets.Visit, email string) web.Row {
	return web.Row{"email": email, "password": "mock " + v.Cell + " " + email}
}

// seed opens a business, and imports size invoices from the last three years.
func seed(ctx context.Context, client *http.Client, baseURL, cell string, size int) error {
	return sets.Fill(ctx, client, baseURL, cell, func(v *sets.Visit) {
		var s session
		v.Do(http.MethodPost, "/signup", credentials(v, owner), &s, http.StatusCreated)
		v.SignIn(s.Token)
		v.Do(http.MethodPost, "/users", credentials(v, clerk), nil, http.StatusCreated)
		v.Do(http.MethodPost, "/users", credentials(v, bookkeeper), nil, http.StatusCreated)
		var customers, invoices []web.Row
		for range 1 + size/6 {
			customers = append(customers, newCustomer(v))
		}
		for i := range size {
			customer := customers[v.IntN(1+v.IntN(len(customers)))]
			currency := customer["currency"].(string)
			invoices = append(invoices, web.Row{"customer": customer, "rate": rates[currency], "issued_on": s.day(-1 - (size-1-i)*1095/size),
				"cents": int(100 * price(v, currency)), "percent_paid": sets.Pick(v, 100, 100, 100, 100, 100, 100, 50, 0)})
		}
		for batch := range slices.Chunk(invoices, 200) {
			v.Do(http.MethodPost, "/import", batch, nil, http.StatusNoContent)
		}
	})
}

func newCustomer(v *sets.Visit) web.Row {
	name := sets.Pick(v, "Harbour", "Maple", "Northside", "Old Mill", "Café Lune", "Summit", "Riverside", "The Miller's") + " " +
		sets.Pick(v, "Bakery", "Garage", "Studio", "Clinic", "Supplies, Inc.", "Builders")
	return web.Row{"name": name, "email": fmt.Sprintf("accounts%d@example.com", v.IntN(1e6)),
		"currency": sets.Pick(v, "EUR", "EUR", "EUR", "EUR", "EUR", "USD", "GBP", "HUF")}
}

// price is in whole units of the currency. Half of all prices have cents.
func price(v *sets.Visit, currency string) float64 {
	units := math.Round(float64(5+v.IntN(1+v.IntN(2000))) / rates[currency])
	return (100*units + float64(sets.Pick(v, 0, 0, 99, v.IntN(100)))) / 100
}

func newLines(v *sets.Visit, currency string) (lines []web.Row) {
	for range 1 + v.IntN(3) {
		lines = append(lines, web.Row{"description": sets.Pick(v, "Consulting", "Repairs", "Materials", "Delivery", "Design"),
			"quantity": sets.Pick(v, 1, 1, 1, 2, 3, 8), "price": price(v, currency)})
	}
	return lines
}
