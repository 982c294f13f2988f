package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/logs"
)

// takeFilter checks the flags that narrow the lines. An empty value, as from a script's unset variable, must not pass for no filter.
func (v *logView) takeFilter() (err error) {
	given := v.cmd.Flags().Changed
	if err := keyspace.CheckName(v.filter.Cell); given("cell") && err != nil {
		return badInput("--cell: %w", err)
	}
	if given("request") && v.filter.Request == "" {
		return badInput("--request needs the value of an answer's Sluice-Request")
	}
	if given("since") {
		if v.filter.Since, err = parseSince(v.since, time.Now()); err != nil {
			return badInput("--since: %w", err)
		}
	}
	return nil
}

// parseSince also takes a time that was copied from a line, with its fraction of a second.
func parseSince(text string, now time.Time) (time.Time, error) {
	if exact, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return exact, nil
	}
	return parseTime(text, now)
}

// search prints the lines of all hosts and gateways that the filter picks, in order of time.
func (v *logView) search(ctx context.Context) error {
	if v.query.Node != "" || v.release != 0 {
		return badInput("--cell, --request and --since search all nodes, so they take --node and --release only with --follow")
	}
	found, err := admin.SearchLogs.Call(ctx, v.Client, admin.LogSearch{Ref: v.query.Ref, Pin: v.pin, Filter: v.filter, Lines: v.query.Lines})
	if err != nil {
		return err
	}
	for _, e := range found.Entries {
		if v.json {
			err = json.NewEncoder(v.cmd.OutOrStdout()).Encode(e)
		} else {
			_, err = v.cmd.OutOrStdout().Write(shownLine(cmp.Or(e.Node, e.Gateway), e.Line))
		}
		if err != nil {
			return err
		}
	}
	for _, sentence := range found.Missing {
		v.note("%s", sentence)
	}
	if found.More {
		v.note("These are the newest %d lines that match. --lines shows up to %d.", len(found.Entries), logs.MostLines)
	} else if len(found.Entries) == 0 {
		v.note("No line matches. A request that succeeds leaves a line only if the app logs one.")
	}
	return nil
}

// picks applies the filter to a line that is being followed.
func (v *logView) picks(line string) bool {
	at, timed := logs.TimeOf(line)
	return v.filter.Matches(line) && (!timed || !at.Before(v.filter.Since))
}
