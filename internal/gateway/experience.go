package gateway

import (
	"net/http"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// releaseOf returns the release that has given an answer, or else the one that has the cell.
func (t *tenant) releaseOf(cell string, answer http.Header) int {
	if values := answer[headerRelease]; len(values) > 0 {
		if release, err := strconv.Atoi(values[0]); err == nil {
			return release
		}
	}
	return t.view.Find(keyspace.HashOf(cell)).Node.Release
}

// noteRefusal counts an error of the gateway's own against the cell's release, unless the client is at fault or has left at once. Nodes count what an app fails.
func (x *exchange) noteRefusal() {
	if x.status >= http.StatusInternalServerError && x.tenant != nil && (x.request.Context().Err() == nil || time.Since(x.began) >= time.Second) {
		x.tenant.view.NoteRefusal(x.tenant.releaseOf(x.cell, nil))
	}
}
