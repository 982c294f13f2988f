package known

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestN61ALargeAnswerWaitsForDownloads(t *testing.T) {
	t.Parallel()
	const downloads = 18
	f := serve(t, testcluster.Start(t, rig.Options{}), "rollout: {watch: 0s}")
	request := func(cell string) string { return fmt.Sprintf("GET /%s/zeros?n=%d", cell, 30<<20) }
	_, err := f.succeed(request("alone"), "")
	f.Must(err)

	ctx, leave := context.WithTimeout(t.Context(), testcluster.Patience)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer leave()
	statuses := make(chan int, downloads)
	for _, cell := range cellNames(downloads) {
		clients.Go(func() {
			response, err := f.open(ctx, request(cell), "")
			if err != nil {
				statuses <- 0
				return
			}
			defer response.Body.Close()
			for statuses <- response.StatusCode; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, response.Body, 25_000)
			}
		})
		time.Sleep(500 * time.Millisecond)
	}
	counts := map[int]int{}
	for range downloads {
		counts[<-statuses]++
	}
	testkit.KnownIssue(t, counts[http.StatusOK]+counts[http.StatusServiceUnavailable] < downloads, "the downloads' statuses are %v", counts)
}
