package ledger

import (
	"net/http"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

// bankSecret is what the mock bank sends with its notices of payments.
const bankSecret = "mock-bank"

// rates has the worth of each currency in euros.
var rates = map[string]float64{"EUR": 1, "USD": 0.92, "GBP": 1.17, "HUF": 0.0025}

func services() (map[string]string, func(), error) {
	var mocks sets.Mocks
	accept := web.JSON(http.StatusOK, func(*http.Request) (any, error) {
		time.Sleep(5 * time.Millisecond)
		return web.Row{"id": web.NewID("job")}, nil
	})
	return mocks.Started(map[string]string{
		"LEDGER_RATES_URL":   mocks.HTTP(web.JSON(http.StatusOK, func(*http.Request) (any, error) { return rates, nil })) + "/rates",
		"LEDGER_MAIL_URL":    mocks.HTTP(accept) + "/mail",
		"LEDGER_REFUNDS_URL": mocks.HTTP(accept) + "/refunds",
		"LEDGER_BANK_SECRET": bankSecret,
		"LEDGER_SITE":        "https://books.example",
	})
}
