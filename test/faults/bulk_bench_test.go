//go:build linux

package faults

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

var (
	bulkCells = flag.Int("bulk-cells", 20_000, "cells that BenchmarkCommandsForAllCells imports")
	bulkNodes = flag.Int("bulk-nodes", 8, "its nodes")
)

// BenchmarkCommandsForAllCells times each command once, beside 500 writes a second to other cells, and prints what those waited. Run it with -benchtime 1x.
func BenchmarkCommandsForAllCells(b *testing.B) {
	c := testcluster.Start(b, rig.Options{Hosts: 4, StoreLatency: 20 * time.Millisecond})
	c.Apply(settings(*bulkNodes, noWatch))
	c.Run("deploy", notes, testcluster.Program(b, tenantsApp, ""), "--wait")
	files, into := tenantFiles(b, *bulkCells), filepath.Join(b.TempDir(), "all.db")
	measure := func(name string, work func()) {
		stop, began := writeToTenants(c.Rig.Gateway, 500, unevenly(1000, bystander)), time.Now()
		work()
		took, failed := time.Since(began), 0
		var waits []time.Duration
		for _, w := range stop() {
			if waits = append(waits, w.took.Round(time.Millisecond)); !w.saved {
				failed++
			}
		}
		slices.Sort(waits)
		fmt.Printf("%-13s %6.2f s; %5d writes: p50 %v, p99 %v, longest %v, %d failed\n",
			name, took.Seconds(), len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1], failed)
	}
	command := func(verb string, args ...string) func() {
		return func() {
			got, err := rig.JSON[struct{ Cells, Had int }](b.Context(), c.Rig.CLI, append([]string{"fleet", verb, notes}, args...)...)
			if err != nil || got.Cells+got.Had != *bulkCells {
				b.Fatalf("%s came to %+v: %v", verb, got, err)
			}
		}
	}
	measure("warming up", func() { time.Sleep(2 * time.Second) })
	measure("nothing", func() { time.Sleep(3 * time.Second) })
	measure("import", command("import", files))
	measure("import again", command("import", files))
	measure("query", command("query", `SELECT count(*), max(text) FROM log`, "--prefix", "t-", "--into", into))
	then := nextSecond().Format(time.RFC3339)
	measure("mail", command("mail", "hello", "--prefix", "t-"))

	// The restore takes the letter back from each tenant whose number is even.
	const parityIs = `SELECT 1 FROM log WHERE kind = 'file' AND substr(text, -1) % 2 = `
	measure("restore half", func() { c.Run(fleetRestore("--at", then, "--where", parityIs+"0")...) })
	right, err := rig.JSON[struct{ Rows []any }](b.Context(), c.Rig.CLI, "fleet", "query", notes, parityIs+`(SELECT count(*) FROM log WHERE kind = 'mail')`)
	if err != nil || len(right.Rows) != *bulkCells {
		b.Fatalf("after the restore, %d of %d cells have the letters that they should: %v", len(right.Rows), *bulkCells, err)
	}
}
