package node_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// These are the manual's statements.
const (
	vectorTable = `CREATE VIRTUAL TABLE passages USING vec1(embedding)`
	training    = `INSERT INTO passages (cmd, arg) SELECT 'rebuild', vec1_train(embedding, '{codesize: 48}') FROM (SELECT embedding FROM passages LIMIT 1024)`
	nearest     = `SELECT rowid FROM passages(?1, '{k: 200}') ORDER BY vec1_l2_distance(?1, embedding) LIMIT 10`
)

const flatIndex = `INSERT INTO passages (cmd, arg) VALUES ('rebuild', '{index: "flat"}')`

// librarian keeps the vectors in a request's body, and searches on a snapshot.
func librarian(floats int) App {
	return App{Migrations: []string{vectorTable}, ReadOnly: func(r *http.Request) bool { return r.URL.Path == "/search" }, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tx, body := sluice.Tx(r.Context()), Must(io.ReadAll(r.Body))
		switch r.URL.Path {
		case "/add":
			for vector := range slices.Chunk(body, 4*floats) {
				Must(tx.Exec(`INSERT INTO passages (embedding) VALUES (?)`, vector))
			}
		case "/sql":
			Must(tx.Exec(string(body)))
		case "/purge":
			Check(sluice.Purge(r.Context()))
		case "/search":
			rows := Must(tx.Query(nearest, body))
			defer rows.Close()
			for id := 0; rows.Next(); fmt.Fprint(w, id, " ") {
				Check(rows.Scan(&id))
			}
			Check(rows.Err())
		}
	})}
}

func send(w *World, path string, body any) *link.Response {
	w.T.Helper()
	r := w.Request("a", path)
	if text, isText := body.(string); isText {
		r.Body = []byte(text)
	} else {
		r.Body = Must(binary.Append(nil, binary.LittleEndian, body))
	}
	return w.Expect(r, "200")
}

func TestVectorsAreSearchedOnSnapshotsMovedAndRestored(t *testing.T) {
	InWorld(t, librarian(4), func(t *testing.T, w *World) {
		expect := func(want string) {
			t.Helper()
			if got := string(send(w, "/search", []float32{0, 0, 0, 0}).Body); got != want {
				t.Fatalf("the search found %q, want %q", got, want)
			}
		}
		send(w, "/sql", flatIndex)
		send(w, "/add", []float32{2, 0, 0, 0, 1, 0, 0, 0, 3, 0, 0, 0})
		expect("2 1 3 ")
		before := Moment()
		send(w, "/sql", `DELETE FROM passages WHERE rowid = 2; INSERT INTO passages (cmd, arg) VALUES ('rebuild', '{index: "none"}')`)
		w.RollOut()
		expect("1 3 ")
		w.RestoreCell("a", before)
		expect("2 1 3 ")
		w.Crash()
		expect("2 1 3 ")
	})
}

func TestAPurgeErasesVectors(t *testing.T) {
	InWorld(t, librarian(4), func(t *testing.T, w *World) {
		const marker = "VECTORSMARKERTXT"
		send(w, "/sql", flatIndex)
		send(w, "/add", marker)
		if len(w.Stored(marker)) == 0 {
			t.Fatal("the store does not show the vector")
		}
		send(w, "/purge", "")
		w.PurgeRound()
		time.Sleep(2 * link.IDLifetime)
		w.PurgeRound()
		time.Sleep(time.Minute)
		w.ExpectGone(marker)
	})
}

// embedder returns made-up embeddings of length 1. Each is a common mean, 64 directions of falling weight, and noise.
func embedder(floats int) func() []float32 {
	random, directions := rand.New(rand.NewPCG(1, 2)), make([][]float64, 64)
	for i := range directions {
		for range floats {
			directions[i] = append(directions[i], random.NormFloat64()/math.Sqrt(float64(i+1)))
		}
	}
	return func() (vector []float32) {
		sum, squares := make([]float64, floats), 0.0
		for _, direction := range directions {
			weight := random.NormFloat64()
			for j, x := range direction {
				sum[j] += weight * x
			}
		}
		for j := range sum {
			sum[j] += 2*directions[0][j] + random.NormFloat64()
			squares += sum[j] * sum[j]
		}
		for _, x := range sum {
			vector = append(vector, float32(x/math.Sqrt(squares)))
		}
		return vector
	}
}

func trueNearest(all [][]float32, query []float32) (rowids []int) {
	likeness := make([]float32, len(all))
	for i, vector := range all {
		for j, x := range vector {
			likeness[i] += x * query[j]
		}
		rowids = append(rowids, i+1)
	}
	slices.SortFunc(rowids, func(a, b int) int { return cmp.Compare(likeness[b-1], likeness[a-1]) })
	return rowids[:10]
}

func processorTime() time.Duration {
	var used syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// It reports the whole node's processor time for a request that finds the 10 nearest of 50,000 vectors of 768 floats.
func BenchmarkVectorSearch(b *testing.B) {
	const count, floats, batch, queries = 50_000, 768, 250, 100
	w, embed := NewWorld(b, librarian(floats), func(l *launch.Limits) { l.HandlerMillis = 600_000 }), embedder(floats)
	var all [][]float32
	var trained time.Duration
	for len(all) < count {
		for range batch {
			all = append(all, embed())
		}
		send(w, "/add", slices.Concat(all[len(all)-batch:]...))
		if began := processorTime(); trained == 0 && len(all) >= 1024 {
			send(w, "/sql", training)
			trained = processorTime() - began
		}
	}
	var asked [][]float32
	var wanted [][]int
	for range queries {
		asked = append(asked, embed())
		wanted = append(wanted, trueNearest(all, asked[len(asked)-1]))
	}
	began, found := processorTime(), 0
	for i := 0; b.Loop(); i++ {
		answer := strings.Fields(string(send(w, "/search", asked[i%queries]).Body))
		for _, rowid := range wanted[i%queries] {
			if slices.Contains(answer, fmt.Sprint(rowid)) {
				found++
			}
		}
	}
	b.ReportMetric((processorTime()-began).Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(found)/10/float64(b.N), "recall")
	b.ReportMetric(trained.Seconds(), "training-cpu-s")
}
