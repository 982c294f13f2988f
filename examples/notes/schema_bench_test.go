package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/goapp"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
)

// BenchmarkSchemas sends the same requests, of which a quarter write, to cells whose schemas have different pasts.
func BenchmarkSchemas(b *testing.B) {
	const table, search = "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT)", "CREATE VIRTUAL TABLE search USING fts5(text)"
	for _, tables := range []int{0, 20} {
		var first strings.Builder
		for i := range tables {
			fmt.Fprintf(&first, "; CREATE TABLE t%d (id INTEGER PRIMARY KEY, a TEXT NOT NULL, b INT DEFAULT 0, c TEXT, d REAL); CREATE INDEX i%[1]d ON t%[1]d (a, b)", i)
		}
		for _, later := range [][2]string{{"nothing", "SELECT 1"}, {"table", table}, {"fts5", search}} {
			b.Run(fmt.Sprintf("%d more tables, then %s", tables, later[0]), func(b *testing.B) { benchmarkSchema(b, first.String(), later[1]) })
		}
	}
}

func benchmarkSchema(b *testing.B, first, later string) {
	const cells = 1500
	e, err := owner.Standalone(b.Context(), b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	a := app()
	start := func(migrations ...string) *node.Node {
		a.Migrations = migrations
		n, err := node.New(goapp.App(a), e, launch.Config{Node: lease.Node{Name: nodeName, Release: 1}, Dir: b.TempDir(), Limits: fleet.DefaultLimits().Launch()})
		if err != nil {
			b.Fatal(err)
		}
		return n
	}
	first = a.Migrations[0] + first
	n, id, random, notes := start(first), 0, rand.New(rand.NewPCG(1, 2)), make([]int, cells)
	do := func(cell, bytes int) {
		id++
		r := link.Request{Node: nodeName, Cell: strconv.Itoa(cell), ID: "gw" + strconv.Itoa(1e18+id), Method: http.MethodGet, Header: http.Header{}}
		if r.URI = fmt.Sprintf("/%d/notes?after=%d", cell, max(notes[cell]-1, 0)); bytes > 0 {
			r.Method, r.Body = http.MethodPost, []byte(strings.Repeat("x", bytes))
			notes[cell]++
		}
		if response := n.Do(b.Context(), &r); response.Status/100 != 2 {
			b.Fatalf("%+v: %s", response, response.Body)
		}
	}
	for cell := range cells { // Sizes go from 1 to 200 kB, evenly on a scale of logarithms.
		do(cell, int(1000*math.Pow(200, random.Float64())))
	}
	n.Close()
	n = start(first, later)
	defer n.Close()
	for cell := range cells {
		do(cell, 100)
	}
	before := processorTime(b)
	for i := 0; b.Loop(); i++ {
		do(random.IntN(cells), 100*(i%4/3))
	}
	b.ReportMetric(float64(processorTime(b)-before)/1e3/float64(b.N), "cpu-µs/op") // A write also waits for the log's next batch.
}

func processorTime(b *testing.B) int64 {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		b.Fatal(err)
	}
	return used.Utime.Nano() + used.Stime.Nano()
}
