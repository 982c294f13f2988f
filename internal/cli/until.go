package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// untilFlag is a time in the future, as a date or as a distance from the present.
type untilFlag struct {
	date  time.Time
	after time.Duration
}

const untilForms = `2027-01-31T14:05:00Z, "2027-01-31 14:05" or 2027-01-31 in local time, or 3d for three days from now`

func (f *untilFlag) Set(text string) error {
	if after, err := fleet.ParseDuration(text); err == nil && after > 0 {
		*f = untilFlag{after: after}
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly} {
		if date, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), time.Local); err == nil && date.Unix() > 0 {
			*f = untilFlag{date: date}
			return nil
		}
	}
	return errors.New("want " + untilForms)
}

func (f *untilFlag) String() string { return localTime(f.date) }

func (*untilFlag) Type() string { return "time" }

// on returns the time on the cluster's clock, or zero if the flag was not given.
func (f *untilFlag) on(ctx context.Context, s session) (time.Time, error) {
	if f.after == 0 {
		return f.date.UTC(), nil
	}
	told, err := admin.Time.Call(ctx, s.Client, admin.None{})
	return told.At.Add(f.after).UTC().Truncate(time.Millisecond), err
}
