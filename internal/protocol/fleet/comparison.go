package fleet

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/protocol/compare"
)

// Comparison is what came of comparing a release with the one that it replaces. It has no user's value.
type Comparison struct {
	// With is the older release, and Samples counts those that were compared.
	With    int `json:"with,omitempty"`
	Samples int `json:"samples"`
	// Differences has the first of them, and More counts the rest.
	Differences []compare.Difference `json:"differences,omitempty"`
	More        int                  `json:"more,omitempty"`
	// Unaccepted counts those that nobody has accepted. They come first.
	Unaccepted int `json:"unaccepted,omitempty"`
	// Gaps has the routes that had samples, and were not compared.
	Gaps []compare.Gap `json:"gaps,omitempty"`
	// Omitted, if set, says why some or all of the holders' samples were not run.
	Omitted string `json:"omitted,omitempty"`
}

// Differs reports whether a difference was found. A route that is only unfinished waits like one, but is none.
func (c *Comparison) Differs() bool {
	return slices.ContainsFunc(c.Differences, func(d compare.Difference) bool { return d.Kind != compare.Unfinished })
}

// String names the first difference, and counts the others.
func (c *Comparison) String() string {
	if len(c.Differences) == 0 {
		return fmt.Sprintf("it does not differ from release %d", c.With)
	}
	text := fmt.Sprintf("it differs from release %d: %v", c.With, c.Differences[0])
	if first := c.Differences[0]; first.Kind == compare.Unfinished {
		text = fmt.Sprintf("its comparison with release %d did not finish in two tries: %s", c.With, first.Route)
	}
	if more := len(c.Differences) - 1 + c.More; more > 0 {
		text += fmt.Sprintf(", and %d more", more)
	}
	return text
}
