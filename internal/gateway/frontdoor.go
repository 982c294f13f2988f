package gateway

import (
	"context"
	"net/http"

	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
	"sluice.dev/sluice/internal/protocol/routes"
)

// destination is the cell that a request goes to.
type destination struct {
	routes.Choice
	uri string
	// keyRecords is what the path's former cells have of the request's Idempotency-Key.
	keyRecords []byte
}

// destinationOf reports false if it has answered the request itself.
func (g *Gateway) destinationOf(w *exchange, r *http.Request, t *tenant) (to destination, ok bool) {
	var err error
	if f := t.view.Fleet(); f.Unavailable == "" && (f.FrontDoor != nil || t.view.HasHadRoutes()) {
		return g.throughFrontDoor(w, r, t, f)
	} else if to.Cell, to.uri, err = cellOf(r.RequestURI); err != nil {
		g.metrics.unrouted.reject(w, r, http.StatusBadRequest, err.Error())
	}
	return to, err == nil
}

// throughFrontDoor is destinationOf for a fleet that has routes or assets. A file comes first, then a cell, and then the fallback.
func (g *Gateway) throughFrontDoor(w *exchange, r *http.Request, t *tenant, f *routes.Fleet) (to destination, ok bool) {
	to.uri = withoutHost(r.RequestURI)
	segments, ok := paths.Split(to.uri)
	if !ok {
		t.metrics.reject(w, r, http.StatusBadRequest, "the path must begin with a slash, be percent-encoded correctly, and have no segment . or ..")
		return to, false
	}
	// A request that waits for the store takes room too, under a name that no cell has.
	waiting := g.waitingRoom(f)
	defer waiting.Release()
	files := g.assetRequestOf(w, r, t, f, segments, &waiting)
	if files.serveFile() {
		return to, false
	}
	ctx, cancel := doorPatience(w, r)
	defer cancel()
	var err error
	if to.Choice, err = t.view.Choose(ctx, segments); err != nil {
		t.metrics.reject(w, r, http.StatusServiceUnavailable, err.Error())
	} else if !to.Found && files.serveFallback() {
		return to, false
	} else if !to.Found {
		t.metrics.reject(w, r, http.StatusNotFound, "no route or file of the fleet has this path")
	} else if to.Cell == "" {
		t.metrics.reject(w, r, http.StatusBadRequest, "a segment of the path has the text that follows it in its route's cell, so another path could name the same cell")
	} else if err = keyspace.CheckName(to.Cell); err != nil {
		t.metrics.reject(w, r, http.StatusBadRequest, err.Error())
	} else if to.keyRecords, err = t.formerKeyRecords(ctx, r, to.FormerCells); err != nil {
		t.metrics.reject(w, r, http.StatusServiceUnavailable, "the path has had another cell, which could not be asked whether this request is a repeat: "+err.Error())
	} else {
		return to, true
	}
	return to, false
}

// doorPatience is domainPatience for all that a request has waited for since it came.
func doorPatience(w *exchange, r *http.Request) (context.Context, context.CancelFunc) {
	if r.Header.Get("Idempotency-Key") == "" {
		return r.Context(), func() {}
	}
	return context.WithDeadline(r.Context(), w.began.Add(courier.HoldTime))
}

// formerKeyRecords keeps a request that is repeated across a change of routes from running in both cells.
func (t *tenant) formerKeyRecords(ctx context.Context, r *http.Request, cells []string) (records []byte, err error) {
	key := r.Header.Get("Idempotency-Key")
	for _, cell := range cells {
		if key != "" && err == nil && keyspace.CheckName(cell) == nil {
			records, err = t.lookUpKey(ctx, link.NewKeyLook(cell, key, records).Behind())
		}
	}
	return records, err
}
