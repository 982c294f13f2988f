package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const readAudit Endpoint[auditQuery, audit.Page] = "/v1/audit"

// auditQuery asks for a page of the trail of a fleet and its previews, or of the whole cluster if it names none.
type auditQuery struct {
	Ref
	audit.Filter
	After string `json:"after,omitempty"`
}

// ReadAudit passes each page of a trail to see, without the entries that it has passed already.
func (c *Client) ReadAudit(ctx context.Context, fleet string, filter audit.Filter, see func(audit.Page)) error {
	seen := map[audit.Entry]bool{}
	for query := (auditQuery{Ref: Ref{fleet}, Filter: filter}); ; {
		page, err := readAudit.Call(ctx, c, query)
		if err != nil {
			return err
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(e audit.Entry) (again bool) {
			again, seen[e] = seen[e], e.Call != ""
			return again
		})
		see(page)
		if query.After = page.Next; page.Next == "" {
			return nil
		}
	}
}

func (s *server) mountAudit() {
	serve(s, readAudit, looks(Admin), func(ctx context.Context, q auditQuery) (audit.Page, error) {
		s.refusals.Save()
		page, err := audit.Trail{Store: s.store}.Read(ctx, q.Fleet, q.Filter, q.After)
		if who := callerOf(ctx); err == nil && who.Fleet != "" { // What is older than its fleet is a namesake's.
			var own fleet.Fleet
			own, err = s.Controller.Fleet(who.Fleet)
			page.Entries = slices.DeleteFunc(page.Entries, func(e audit.Entry) bool { return e.Time.Before(own.Created) })
		}
		return page, err
	})
}

// origin is where a call came from, and its path.
type origin struct{ from, path string }

type originKey struct{}

// originOf names both a standby and the address that it forwards for, since any caller could claim to forward.
func (s *server) originOf(r *http.Request) origin {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // It is a TCP connection's.
	o := origin{from: peer.Addr().String(), path: r.URL.Path}
	if caller, err := netip.ParseAddrPort(r.Header.Get(forwardedHeader)); err == nil {
		o.from = caller.Addr().WithZone("").String() + " via " + o.from
	}
	if _, known := s.routes[o.path]; strings.HasPrefix(o.path, uploadPath) {
		o.path = uploadPath
	} else if !known {
		o.path = "an unknown path"
	}
	return o
}

// refusalPatience is how long a refusal waits to be saved before its caller hears of it. It is less than leaderPatience.
const refusalPatience = 500 * time.Millisecond

// noteRefusal puts a call in the audit trail, if err refuses it. in is the call's input, or nil if that has not been read.
func (s *server) noteRefusal(ctx context.Context, command string, in any, err error) {
	if err = denial(err); !isRefusal(err) {
		return
	}
	o, _ := ctx.Value(originKey{}).(origin)
	e := audit.Entry{Time: cmp.Or(s.now(), time.Now().UTC()), From: o.from, Action: cmp.Or(command, o.path), Refused: err.Error()}
	if status := refusalStatus(err); status != http.StatusUnauthorized && status != http.StatusForbidden {
		e.Refused = strings.ToLower(http.StatusText(status)) // The message may quote a secret or a cell's name.
	}
	if who := callerOf(ctx); who.Name != "" {
		e.By = who.String()
	}
	if ref, ok := in.(about); ok && isFleetName(ref.fleetName()) {
		f, _ := s.Controller.Fleet(ref.fleetName()) // There may be none.
		e.Fleet, e.FleetID = ref.fleetName(), f.ID
	}
	switch in := in.(type) {
	case cellNamer:
		e.Cell = in.cellName()
	case CellPurge:
		e.CellHash = audit.HashOf(in.Cell)
	}
	select {
	case <-s.refusals.Note(e):
	case <-time.After(refusalPatience):
		s.refusals.Keep()
	}
}

func isFleetName(name string) bool {
	first, second, preview := strings.Cut(name, ".")
	return fleet.CheckName(first) == nil && (!preview || fleet.CheckName(second) == nil)
}
