package redact

import (
	"bytes"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

var sourceLine = regexp.MustCompile(`(?m)^\t(.+\.go:\d+)`)

var word = regexp.MustCompile(`[\pL\pN]{3,}`)

// PlaceIn returns " at FILE:LINE" for the first of a stack's frames that is not the runtime's, or nothing.
func PlaceIn(stack string) string {
	for _, frame := range sourceLine.FindAllStringSubmatch(stack, -1) {
		if path.Base(path.Dir(frame[1])) != "runtime" {
			return " at " + path.Base(frame[1])
		}
	}
	return ""
}

// WithoutWordsOf blanks each word of what the app said that it may have taken from a request, but for its route.
func WithoutWordsOf(r *link.Request, route, said string) string {
	said = OneLine(said)
	if r == nil {
		return said
	}
	uri, _ := url.QueryUnescape(r.URI) // What cannot be decoded is still there as it came.
	parts := [][]byte{r.Body, []byte(r.URI), []byte(uri)}
	if form, err := url.QueryUnescape(string(r.Body)); err == nil {
		parts = append(parts, []byte(form))
	}
	for _, values := range r.Header {
		parts = append(parts, []byte(strings.Join(values, " ")))
	}
	all := bytes.Join(parts, []byte(" "))
	taken := func(w string) bool { return bytes.Contains(all, []byte(w)) && !strings.Contains(route, w) }
	// All between two spaces goes or stays together, since the controller can mask only a secret that is whole.
	fields := strings.Fields(said)
	for i, field := range fields {
		if slices.ContainsFunc(word.FindAllString(field, -1), taken) {
			fields[i] = "…"
		}
	}
	return strings.Join(fields, " ")
}

// OneLine makes any text fit to be a cause. It cuts at a space, so as to leave no part of a secret.
func OneLine(text string) string {
	text = strings.Join(strings.Fields(text), " ")
	if len(text) > control.MaxCauseBytes {
		text = text[:max(strings.LastIndexByte(text[:control.MaxCauseBytes], ' '), 0)]
	}
	return strings.ToValidUTF8(text, "")
}
