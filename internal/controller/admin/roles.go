package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Role says what a token may do.
type Role string

// The roles. Each may do all that those before it may.
const (
	Viewer   Role = "viewer"
	Deployer Role = "deployer"
	Admin    Role = "admin"
)

var roles = []Role{Viewer, Deployer, Admin}

// Check reports why r is not a role.
func (r Role) Check() error {
	if !slices.Contains(roles, r) {
		return invalid("%.40q is not a role: want viewer, deployer or admin", r)
	}
	return nil
}

func (r Role) includes(other Role) bool {
	return slices.Contains(roles, other) && slices.Index(roles, r) >= slices.Index(roles, other)
}

// access is the rule of one route. Make it with looks, changes, touches or acts.
//
// A token for one fleet may make only calls whose input has a Ref to that fleet or to one of its previews.
type access struct {
	role Role
	// deed names the call in the events, as its command does. early has it recorded before it begins.
	deed  string
	early bool
	// settles says that the handler's success is the answer, whatever becomes of the leader or the fleet afterwards.
	settles bool
	// previews, if set, says which calls a preview token may make. A deployer may make those too.
	previews func(parent, name string) bool
	// unscoped lets a token for one fleet make a call that names none. The handler keeps it to its own.
	unscoped  bool
	dashboard bool
}

// looks is for a call that changes nothing and reads no cell.
func looks(role Role) access { return access{role: role} }

// changes is for a call that takes effect once, however often it is sent. Its handler changes a fleet
// with update, or else records its deed between checking the change and making it.
func changes(role Role, deed string) access { return access{role: role, deed: deed} }

// touches is for a call that reads cells. It begins once the events say who made it.
func touches(role Role, deed string) access { return access{role: role, deed: deed, early: true} }

// acts is touches for a call that changes cells or a restore. Its handler checks the call's pin once it has hold of the fleet.
func acts(role Role, deed string) access {
	return access{role: role, deed: deed, early: true, settles: true}
}

func (a access) orPreviewToken(may func(parent, name string) bool) access {
	a.previews = may
	return a
}

func (a access) ofAnyFleet() access {
	a.unscoped = true
	return a
}

func (a access) onDashboard() access {
	a.dashboard = true
	return a
}

func always(string, string) bool { return true }

func ownParent(parent, name string) bool { return name == parent }

func ownPreview(parent, name string) bool {
	_, of, _ := strings.Cut(name, ".")
	return of == parent
}

// caller is who sent a request. The zero caller may do nothing.
type caller struct {
	// Token has no role if it is a preview token, and no hash if it is the cluster's own.
	Token
	dashboard bool
}

// String is how history and events name the caller.
func (c caller) String() string {
	switch {
	case c.dashboard:
		return c.Name + " (dashboard)"
	case c.Role == "":
		return c.Name + " (preview token)"
	}
	return c.Name
}

// owns reports whether f is within the caller's reach. A fleet made again is not within that of its namesake's tokens.
func (c caller) owns(f fleet.Fleet) bool {
	return c.Fleet == "" || f.ID == c.FleetID || f.IsPreviewOf(fleet.Fleet{Name: c.Fleet, ID: c.FleetID})
}

// check decides whether who may make a call about the named fleet, or about none if name is empty.
func (a access) check(who caller, name string) error {
	forbid := func(format string, args ...any) error {
		return &rpc.Error{Status: http.StatusForbidden, Message: fmt.Sprintf(format, args...)}
	}
	parent := name[strings.Index(name, ".")+1:]
	aboutPreviews := a.previews != nil && a.previews(parent, name) && (name != "" || a.unscoped)
	enough := who.Role.includes(a.role) || aboutPreviews && who.Role.includes(Deployer)
	inScope := who.Fleet == "" || who.Fleet == parent || name == "" && a.unscoped
	switch {
	case who.Name == "", who.dashboard && !a.dashboard:
		return errUnauthorized
	case who.Role == "" && (!inScope || !aboutPreviews):
		return forbid("this token may only manage the previews of %s", who.Fleet)
	case who.Role == "":
		return nil
	case !inScope:
		return forbid("the token %s is only for the fleet %s", who.Name, who.Fleet)
	case !enough:
		return forbid("this needs the role %s, and the token %s has the role %s", a.role, who.Name, who.Role)
	}
	return nil
}
