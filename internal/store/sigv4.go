package store

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

const (
	algorithm   = "AWS4-HMAC-SHA256"
	payloadHash = "X-Amz-Content-Sha256"
	timeLayout  = "20060102T150405Z"
	longestSkew = 15 * time.Minute
)

// caller is the limits of a request's credentials.
type caller wire.Grant

// root has none.
var root caller

func (c caller) reaches(key string) bool { return strings.HasPrefix(key, c.Prefix) }

// authorization is the parsed header of that name.
type authorization struct {
	accessKey string
	// scope is a date, a region, "s3" and "aws4_request", with slashes between.
	scope         string
	signedHeaders []string
	signature     string
}

func parseAuthorization(header string) (authorization, error) {
	var a authorization
	fields, ok := strings.CutPrefix(header, algorithm+" ")
	if !ok {
		return a, denied("requests must be signed with " + algorithm + " in the Authorization header")
	}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			a.accessKey, a.scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			a.signedHeaders = strings.Split(value, ";")
		case "Signature":
			a.signature = value
		}
	}
	if strings.Count(a.scope, "/") != 3 || !strings.HasSuffix(a.scope, "/s3/aws4_request") || !slices.Contains(a.signedHeaders, "host") {
		return a, fail(http.StatusBadRequest, "AuthorizationHeaderMalformed", "the Authorization header is malformed")
	}
	return a, nil
}

// authenticate checks a request's signature. The body's hash is checked as the body is read.
func authenticate(r *http.Request, query url.Values, c *Config, now time.Time) (caller, error) {
	a, err := parseAuthorization(r.Header.Get("Authorization"))
	if err != nil {
		return caller{}, err
	}
	who, secretFrom := root, func(rootSecret string) string { return rootSecret }
	if a.accessKey != c.AccessKey {
		grant, ok := wire.ParseGrant(a.accessKey)
		if !ok {
			return caller{}, fail(http.StatusForbidden, "InvalidAccessKeyId", "the store does not know this access key")
		}
		who, secretFrom = caller(grant), grant.Secret
	}
	stamp := r.Header.Get("X-Amz-Date")
	signedAt, err := time.Parse(timeLayout, stamp)
	if err != nil || !strings.HasPrefix(a.scope, stamp[:8]+"/") || r.Header.Get(payloadHash) == "" {
		return caller{}, denied("a request needs " + payloadHash + ", and an X-Amz-Date on its credential's day")
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHash && !slices.Contains(a.signedHeaders, strings.ToLower(name)) {
			return caller{}, denied("the header " + name + " is not signed")
		}
	}
	canonical, rootSecrets := canonicalRequest(r, query, a.signedHeaders), []string{c.SecretKey}
	if c.SecretKeys != nil {
		rootSecrets = c.SecretKeys()
	}
	signed := func(rootSecret string) bool {
		return hmac.Equal([]byte(a.signature), []byte(a.sign(secretFrom(rootSecret), stamp, canonical)))
	}
	if !slices.ContainsFunc(rootSecrets, signed) {
		return caller{}, fail(http.StatusForbidden, "SignatureDoesNotMatch", "the signature is wrong: check the secret key")
	}
	if now.Sub(signedAt).Abs() > longestSkew {
		return caller{}, fail(http.StatusForbidden, "RequestTimeTooSkewed", "the client's clock is over 15 minutes from the store's")
	}
	return who, nil
}

func (a authorization) sign(secret, stamp, canonical string) string {
	digest := sha256.Sum256([]byte(canonical))
	key := []byte("AWS4" + secret)
	for _, part := range append(strings.Split(a.scope, "/"), algorithm+"\n"+stamp+"\n"+a.scope+"\n"+hex.EncodeToString(digest[:])) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	return hex.EncodeToString(key)
}

// canonicalRequest is built from the decoded path and query, which are what the
// store acts on. So no spelling of a request can mean other than what was signed.
func canonicalRequest(r *http.Request, query url.Values, signedHeaders []string) string {
	var parameters [][2]string
	for name, values := range query {
		for _, value := range values {
			parameters = append(parameters, [2]string{httpbinding.EscapePath(name, true), httpbinding.EscapePath(value, true)})
		}
	}
	slices.SortFunc(parameters, func(a, b [2]string) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
	pairs := make([]string, len(parameters))
	for i, parameter := range parameters {
		pairs[i] = parameter[0] + "=" + parameter[1]
	}
	lines := append(make([]string, 0, len(signedHeaders)+6), r.Method, httpbinding.EscapePath(r.URL.Path, false), strings.Join(pairs, "&"))
	for _, name := range signedHeaders {
		value := r.Host
		if name != "host" {
			value = strings.Join(r.Header.Values(name), ",")
		}
		for strings.Contains(value, "  ") {
			value = strings.ReplaceAll(value, "  ", " ")
		}
		lines = append(lines, name+":"+value)
	}
	return strings.Join(append(lines, "", strings.Join(signedHeaders, ";"), r.Header.Get(payloadHash)), "\n")
}
