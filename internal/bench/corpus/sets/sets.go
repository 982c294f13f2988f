// Package sets describes an app with good and bad releases, so that a harness can run it without reading it.
package sets

import (
	"context"
	"net/http"
)

// A Set is an app, its releases, and what it takes to run them.
type Set struct {
	// App is the import path of a main package. Build it with -ldflags "-X main.release=NAME".
	App string
	// TypeScript, in place of App, names a folder of typescript/apps. It is bundled from a copy, whose release.ts
	// is overwritten with `export const release: string = "NAME"`.
	TypeScript string
	// Releases leaves out the base release, whose name is empty.
	Releases []Release
	// Services starts the app's mock services on 127.0.0.1. The app needs env in its environment.
	Services func() (env map[string]string, stop func(), err error)
	// Seed fills a new cell, at baseURL/cell, with about size main records. Zero makes a newcomer's
	// cell, tens are typical, and thousands are large. The same name and size give like data.
	Seed func(ctx context.Context, client *http.Client, baseURL, cell string, size int) error
	// Play plays users' visits to seeded cells, until ctx ends or they are all done.
	Play func(ctx context.Context, traffic Traffic) Report
	// PlayRare is like Play, but calls the rare routes, which Play never does. It is nil if the app has none.
	PlayRare func(ctx context.Context, traffic Traffic) Report
}

// A Release is the base release with one change.
type Release struct {
	Name    string
	Bad     bool
	Kind    Kind
	Summary string
	// Rare means that the change shows only on a route that PlayRare calls.
	Rare bool
	// Source is the address of the public report on which a bad release is modelled.
	Source string
}

// Kind is what a release does to its users.
type Kind string

// The kinds of good release.
const (
	ChangesNoAnswer Kind = "changes no answer"
	OnlyAdds        Kind = "only adds"
	ChangesAnswers  Kind = "changes answers on purpose"
)

// The kinds of bad release.
const (
	Errors      Kind = "errors"
	WrongAnswer Kind = "wrong answer"
	WrongWrite  Kind = "wrong write"
	Contract    Kind = "broken contract"
	Refusal     Kind = "refuses valid requests"
	Exposure    Kind = "exposure"
	Background  Kind = "background work"
	Migration   Kind = "migration"
	Performance Kind = "performance"
	Resources   Kind = "resources"
	Settings    Kind = "settings"
)

// Good describes a good release.
func Good(name string, kind Kind, summary string) Release {
	return Release{Name: name, Kind: kind, Summary: summary}
}

// Bad describes a bad release.
func Bad(name string, kind Kind, summary, source string) Release {
	return Release{Name: name, Bad: true, Kind: kind, Summary: summary, Source: source}
}
