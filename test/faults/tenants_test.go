//go:build linux

package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/testkit"
)

// This file has the files and the traffic of the app in testdata/tenants.

const tenantsApp = "./test/faults/testdata/tenants"

func tenant(i int) string { return fmt.Sprintf("t-%07d", i) }

// tenantFiles returns a folder with a database for each tenant. Its one row has the tenant's name.
func tenantFiles(t testing.TB, count int) string {
	dir, first := t.TempDir(), tenant(0)
	path := filepath.Join(dir, first+".db")
	db := testkit.Must(sqlite3.Open(path))
	err := errors.Join(db.Exec(`CREATE TABLE log(kind TEXT, text TEXT); PRAGMA user_version = 1; INSERT INTO log VALUES ('file', '`+first+`')`), db.Close())
	model := testkit.Must(os.ReadFile(path))
	for i := 1; i < count && err == nil; i++ {
		err = os.WriteFile(filepath.Join(dir, tenant(i)+".db"), bytes.ReplaceAll(model, []byte(first), []byte(tenant(i))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// tenantWrite is one request. Its text is its own.
type tenantWrite struct {
	cell, text string
	saved      bool
	took       time.Duration
}

// writeToTenants sends so many writes a second to the cells that pick names, whatever became of the last. stop returns them all.
func writeToTenants(gateway string, rate int, pick func(*rand.Rand) string) (stop func() []*tenantWrite) {
	ctx, cancel := context.WithCancel(context.Background())
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: rate}, Timeout: time.Minute}
	var writes []*tenantWrite
	var all sync.WaitGroup
	all.Go(func() {
		random := rand.New(rand.NewPCG(*seed, 0))
		for began := time.Now(); ctx.Err() == nil; {
			due := began.Add(time.Duration(len(writes)) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(due))
			w := &tenantWrite{cell: pick(random), text: fmt.Sprint(began.UnixNano(), "-", len(writes))}
			writes = append(writes, w)
			all.Go(func() {
				r := testkit.Must(http.NewRequest(http.MethodPost, "http://"+gateway+"/"+w.cell+"/", strings.NewReader(w.text)))
				r.Host = notes + ".localhost"
				answer, err := client.Do(r)
				w.saved, w.took = err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK, time.Since(due)
			})
		}
	})
	return func() []*tenantWrite {
		cancel()
		all.Wait()
		client.CloseIdleConnections()
		return writes
	}
}

// unevenly picks among so many cells, of which a few are far busier than the rest.
func unevenly(count int, name func(int) string) func(*rand.Rand) string {
	return func(random *rand.Rand) string { return name(int(math.Pow(float64(count), random.Float64())) - 1) }
}

func bystander(i int) string { return fmt.Sprint("other-", i) }
