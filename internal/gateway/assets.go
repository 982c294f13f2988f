package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/gateway/static"
	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/routes"
)

// assetRequest is a request that a file may answer. Its door is nil if none can.
type assetRequest struct {
	w        *exchange
	r        *http.Request
	tenant   *tenant
	door     *fleet.FrontDoor
	cache    *static.Cache
	segments []string
	// hasRoom says that the gateway has a slot for it.
	hasRoom bool
	// unread is why it is not known whether another release has the file.
	unread error
}

// waitingRoom returns the slot of a request that has no cell yet. It holds nothing if the gateway has none to spare.
func (g *Gateway) waitingRoom(f *routes.Fleet) quota.Share {
	slot := g.slots.Share(quota.Claimant{Group: f.Name, Cell: "..", Preview: f.Preview})
	slot.Grow(1)
	return slot.Move()
}

func (g *Gateway) assetRequestOf(w *exchange, r *http.Request, t *tenant, f *routes.Fleet, segments []string, slot *quota.Share) assetRequest {
	a := assetRequest{w: w, r: r, tenant: t, cache: g.assets, segments: segments, hasRoom: slot.Held() > 0}
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.ContentLength == 0 && !hasToken(r.Header, "Upgrade", "websocket") {
		a.door = f.FrontDoor
	}
	if f.Preview {
		a.cache = g.previewsAssets
	}
	return a
}

// serveFile reports whether it has answered. Only the live release's names must be known, since cells do not depend on another release's files.
func (a *assetRequest) serveFile() bool {
	if a.door == nil {
		return false
	}
	served, err := a.serveFrom(a.door.Assets, func(site *static.Site) (string, bool) { return static.Find(site, a.segments) })
	for i := 0; !served && err == nil && i < len(a.door.OtherAssets); i++ {
		var failure error
		served, failure = a.serveFrom(a.door.OtherAssets[i], func(site *static.Site) (string, bool) {
			name, found := static.Find(site, a.segments)
			return name, found && !static.IsPage(name)
		})
		a.unread = cmp.Or(a.unread, failure)
	}
	return served || a.refuse(err)
}

// serveFallback is for a path that has no cell, and reports whether it has answered. Nobody is told that there is no such file while an archive is unread.
func (a *assetRequest) serveFallback() bool {
	if a.door == nil || !static.WantsPage(a.r, a.segments) {
		return a.refuse(a.unread)
	}
	served, err := a.serveFrom(a.door.Assets, func(site *static.Site) (string, bool) { return site.Fallback, site.Fallback != "" })
	return served || a.refuse(cmp.Or(err, a.unread))
}

// serveFrom answers if find names a file, be it with a refusal. Its error says that the archive's names are unknown.
func (a *assetRequest) serveFrom(digest string, find func(*static.Site) (string, bool)) (answered bool, _ error) {
	if digest == "" {
		return false, nil
	}
	site, err := a.cache.Site(a.r.Context(), digest)
	if err != nil {
		return false, err
	}
	name, found := find(site)
	if !found {
		return false, nil
	}
	if !a.hasRoom {
		return a.refuse(errors.New(tooManyInProgress)), nil
	}
	download := &paced{exchange: a.w}
	a.refuse(a.cache.Send(a.r.Context(), site, name, download, func(file assets.File) {
		static.Serve(download, a.r, name, file)
		a.tenant.metrics.answered(a.w.status)
	}))
	return true, nil
}

// refuse reports whether there is a reason to.
func (a *assetRequest) refuse(err error) bool {
	if err != nil {
		a.tenant.metrics.fail(a.w, a.r, http.StatusServiceUnavailable, "the gateway cannot serve the fleet's assets now")
	}
	return err != nil
}

// paced gives up on a client that stalls, as a stream does.
type paced struct {
	*exchange
	reader slowestReader
	// writeBegan is nil between writes.
	writeBegan atomic.Pointer[time.Time]
	cut        atomic.Bool
}

func (p *paced) Write(piece []byte) (int, error) {
	now := time.Now()
	p.writeBegan.Store(&now)
	defer p.writeBegan.Store(nil)
	_ = http.NewResponseController(p.exchange).SetWriteDeadline(now.Add(p.reader.take(len(piece), now))) // If this fails, so does the write.
	if p.cut.Load() {
		return 0, http.ErrAbortHandler
	}
	return p.exchange.Write(piece)
}

// CutIfStalled implements static.Download.
func (p *paced) CutIfStalled() bool {
	if began := p.writeBegan.Load(); began == nil || time.Since(*began) < crowdedStallTime {
		return false
	}
	p.cut.Store(true)
	_ = http.NewResponseController(p.exchange).SetWriteDeadline(time.Now()) // If this fails, the connection has ended.
	return true
}
