package clinic

import (
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
)

const mobile, landline = "+447700900", "+442079460"

func services() (map[string]string, func(), error) {
	var mocks sets.Mocks
	return mocks.Started(map[string]string{
		"CLINIC_SECRET":      "mock-secret",
		"CLINIC_INSURER_URL": mocks.HTTP(web.JSON(http.StatusOK, insurer)),
		"CLINIC_TEXTS_URL":   mocks.HTTP(web.JSON(http.StatusOK, carrier)),
	})
}

func insurer(r *http.Request) (any, error) {
	time.Sleep(5 * time.Millisecond)
	var asked struct{ Policy string }
	err := web.Decode(r, &asked)
	if strings.HasPrefix(asked.Policy, "OLD") {
		err = web.Refuse(http.StatusGone, "the policy has lapsed")
	}
	return web.Row{"covered": true, "reference": web.NewID("ref")}, err
}

func carrier(r *http.Request) (any, error) {
	time.Sleep(15 * time.Millisecond)
	var text struct{ Phone string }
	err := web.Decode(r, &text)
	if strings.HasPrefix(text.Phone, landline) {
		err = web.Refuse(http.StatusUnprocessableEntity, "not a mobile number")
	}
	return web.Row{"receipt": web.NewID("sms")}, err
}
