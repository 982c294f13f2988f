package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/gateway/static"
	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/paths"
)

// destination is the cell that a request goes to. routed and mount are as in link.Request.
type destination struct {
	cell, uri, mount string
	routed           bool
}

// destinationOf reports false if it has answered the request itself.
func (g *Gateway) destinationOf(w *exchange, r *http.Request, t *tenant) (to destination, ok bool) {
	var err error
	if f := t.view.Fleet(); f.FrontDoor != nil && f.Unavailable == "" {
		return g.throughFrontDoor(w, r, t, f.FrontDoor)
	} else if to.cell, to.uri, err = cellOf(r.RequestURI); err != nil {
		g.metrics.unrouted.reject(w, r, http.StatusBadRequest, err.Error())
	}
	return to, err == nil
}

// throughFrontDoor is destinationOf for a fleet that has routes or assets. A file comes first, then a cell, and then the fallback.
func (g *Gateway) throughFrontDoor(w *exchange, r *http.Request, t *tenant, door *fleet.FrontDoor) (to destination, ok bool) {
	to.uri = withoutHost(r.RequestURI)
	path, _, _ := strings.Cut(to.uri, "?")
	segments, ok := paths.Split(path)
	if !ok {
		t.metrics.reject(w, r, http.StatusBadRequest, "the path must begin with a slash, be percent-encoded correctly, and have no segment . or ..")
		return to, false
	}
	cell, by, ok := door.CellOf(segments, func(cell string) int { return t.view.Find(keyspace.HashOf(cell)).Node.Release })
	to.cell, to.routed, to.mount = cell, len(by) > 0, by.Mount(segments)
	mayBeFile := (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.ContentLength == 0 && !hasToken(r.Header, "Upgrade", "websocket")
	if mayBeFile && g.serveAsset(w, r, t, door, segments, ok) {
		return to, false
	}
	if !ok {
		t.metrics.reject(w, r, http.StatusNotFound, "no route or file of the fleet has this path")
	} else if to.cell == "" {
		t.metrics.reject(w, r, http.StatusBadRequest, "a segment of the path has the text that follows it in its route's cell, so another path could name the same cell")
		ok = false
	} else if err := keyspace.CheckName(to.cell); err != nil {
		t.metrics.reject(w, r, http.StatusBadRequest, err.Error())
		ok = false
	}
	return to, ok
}

// serveAsset reports whether it has answered. It does not say that there is no such file while an archive is unread.
func (g *Gateway) serveAsset(w *exchange, r *http.Request, t *tenant, door *fleet.FrontDoor, segments []string, hasCell bool) bool {
	f := t.view.Fleet()
	cache := g.assets
	if f.Preview {
		cache = g.previewsAssets
	}
	// A request that waits for an archive takes room too, under a name that no cell has.
	slot := g.slots.Share(quota.Claimant{Group: f.Name, Cell: "..", Preview: f.Preview})
	defer slot.Release()
	if !slot.Grow(1) && !hasCell {
		t.metrics.reject(w, r, http.StatusServiceUnavailable, tooManyInProgress)
		return true
	}
	// serveFrom answers with the file that find names, if any.
	serveFrom := func(digest string, find func(*assets.Site) (string, bool)) (served bool, err error) {
		if digest == "" {
			return false, nil
		}
		site, done, err := cache.Open(r.Context(), digest)
		defer done()
		if err != nil {
			return false, err
		}
		name, found := find(site)
		if found && slot.Held() == 0 {
			return false, errors.New(tooManyInProgress)
		} else if found {
			static.Serve(&paced{exchange: w}, r, name, site.Files[name])
			t.metrics.answered(w.status)
		}
		return found, nil
	}
	served, err := serveFrom(door.Assets, func(site *assets.Site) (string, bool) { return static.Find(site, segments) })
	var unread error
	for i := 0; !served && err == nil && i < len(door.OtherAssets); i++ {
		var failure error
		served, failure = serveFrom(door.OtherAssets[i], func(site *assets.Site) (string, bool) {
			name, found := static.Find(site, segments)
			return name, found && !static.IsPage(name)
		})
		unread = cmp.Or(unread, failure)
	}
	if !served && err == nil && !hasCell && static.WantsPage(r, segments) {
		served, err = serveFrom(door.Assets, func(site *assets.Site) (string, bool) { return site.Fallback, site.Fallback != "" })
	}
	if !served && !hasCell { // Cells do not depend on another release's files.
		err = cmp.Or(err, unread)
	}
	if err != nil {
		t.metrics.fail(w, r, http.StatusServiceUnavailable, "the gateway cannot serve the fleet's assets now")
	}
	return served || err != nil
}

// paced gives up on a client that stalls, as a stream does.
type paced struct {
	*exchange
	reader slowestReader
}

func (p *paced) Write(piece []byte) (int, error) {
	now := time.Now()
	_ = http.NewResponseController(p.exchange).SetWriteDeadline(now.Add(p.reader.take(len(piece), now))) // If this fails, so does the write.
	return p.exchange.Write(piece)
}
