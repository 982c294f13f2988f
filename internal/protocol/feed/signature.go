package feed

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// SecretName is that of the fleet's secret with which POSTs are signed. They are signed as the Standard Webhooks specification says.
const SecretName = "FEED_SECRET"

// FleetHeader has the fleet's name.
const FleetHeader = "Sluice-Fleet"

const (
	idHeader, timestampHeader, signatureHeader = "Webhook-Id", "Webhook-Timestamp", "Webhook-Signature"
	// maxAge is how far a signature's time may be from the consumer's.
	maxAge = 5 * time.Minute
)

// Sign adds a signature of the body to a header.
func Sign(h http.Header, secret string, body []byte, now time.Time) {
	SignAs(h, rand.Text(), secret, body, now)
}

// SignAs is Sign for a message that has an id of its own, by which a receiver knows a repeat.
func SignAs(h http.Header, id, secret string, body []byte, now time.Time) {
	h.Set(idHeader, id)
	h.Set(timestampHeader, strconv.FormatInt(now.Unix(), 10))
	h.Set(signatureHeader, signature(h, secret, body))
}

// Verify fails unless the header has a recent signature of the body.
func Verify(h http.Header, secret string, body []byte, now time.Time) error {
	if secret == "" {
		return errors.New("the consumer has no secret")
	}
	second, err := strconv.ParseInt(h.Get(timestampHeader), 10, 64)
	switch {
	case err != nil:
		return errors.New("the request is not signed: give the fleet the secret " + SecretName)
	case !hmac.Equal([]byte(h.Get(signatureHeader)), []byte(signature(h, secret, body))):
		return errors.New("the request is not signed with the consumer's secret")
	case now.Sub(time.Unix(second, 0)).Abs() > maxAge:
		return errors.New("the signature's time is over five minutes from the consumer's")
	}
	return nil
}

func signature(h http.Header, secret string, body []byte) string {
	mac := hmac.New(sha256.New, keyOf(secret))
	mac.Write([]byte(h.Get(idHeader) + "." + h.Get(timestampHeader) + "."))
	mac.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// keyOf decodes a secret in the specification's form. Any other is its own key.
func keyOf(secret string) []byte {
	encoded, standard := strings.CutPrefix(secret, "whsec_")
	if key, err := base64.StdEncoding.DecodeString(encoded); standard && err == nil && len(key) > 0 {
		return key
	}
	return []byte(secret)
}
