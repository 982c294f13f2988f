package address

import "testing"

func TestAPreviewHasANameOnlyUnderThePreviewsDomain(t *testing.T) {
	both, fleetsOnly := NewDomains("Localhost.", ".Previews.localhost"), NewDomains("localhost", "")
	for host, want := range map[string]string{
		"notes.localhost": "notes", "pr-1.notes.previews.localhost": "pr-1.notes",
		"pr-1.notes.localhost": "", "notes.previews.localhost": "", "a.b.c.previews.localhost": "", "a..previews.localhost": "", "a.b.xpreviews.localhost": "",
		"localhost": "", ".localhost": "", "noteslocalhost": "", "../x.localhost": "", "notes.localhost.evil": "", "a.b.": "", "": "",
	} {
		if got, ok := both.Name(host); ok != (want != "") || ok && (got != want || both.Host(got) != host) {
			t.Errorf("%q is taken for %q (%t), want %q", host, got, ok, want)
		}
		if got, ok := fleetsOnly.Name(host); ok && IsPreview(got) {
			t.Errorf("with no domain for previews, %q is taken for %q", host, got)
		}
	}
	if got := fleetsOnly.Host("pr.notes"); got != "" {
		t.Errorf("with no domain for previews, one has the name %q", got)
	}
}

func TestThePreviewsDomainSharesNoRegistrableDomainWithTheFleets(t *testing.T) {
	for d, fine := range map[Domains]bool{
		{"localhost", LocalPreviews}:                    true,
		{"cells.example.com", ""}:                       true,
		{"cells.example.com", "example-previews.com"}:   true,
		{"cells.example.com", LocalPreviews}:            true,
		{"a.co.uk", "b.co.uk"}:                          true,
		{"a.duckdns.org", "b.duckdns.org"}:              true,
		{"cells.example.com", "previews.example.com"}:   false,
		{"cells.example.com", "cells.example.com"}:      false,
		{"cells.example.com", "example.com"}:            false,
		{"cells.example.com", "com"}:                    false,
		{"cells.a.co.uk", "previews.a.co.uk"}:           false,
		{"cells.corp.internal", "pr.corp.internal"}:     false,
		{"localhost", "localhost"}:                      false,
		{"cells.amazonaws.com", "x.s3.amazonaws.com"}:   false,
		{"cells.example.com", "*.example.net"}:          false,
		{"cells.example.com", "https://example.net"}:    false,
		{"cells.example.com", "previews.example.net:1"}: false,
	} {
		if err := d.Check(); (err == nil) != fine {
			t.Errorf("%+v: %v", d, err)
		}
	}
}
