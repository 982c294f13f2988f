// Package outbound decides what a preview may connect to, besides the store. It does no I/O.
//
// The preview names a target, which must be on its fleet's list. The supervisor resolves that once, has each address
// judged, and dials only the very address that passed. A redirect needs a new connection, so it is judged too.
package outbound

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

const (
	// MaxEntries bounds a list, which is part of a record that every step rewrites.
	MaxEntries   = 64
	defaultPort  = "443"
	maxNameBytes = 253
)

// The last label begins with a letter, since some resolvers read 2130706433 or 0x7f.1 as an address.
var namePattern = lazy.Regexp(`^([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9-]{0,62}$`)

// Target is a port, and a name or else an address.
type Target struct {
	Name string
	Addr netip.Addr
	Port uint16
}

var errShape = errors.New("want a name, *.NAME or an IP address, with :PORT unless that is 443, such as api.example.com")

// ParseTarget reads host:port. All spellings of one name or address give the same Target.
func ParseTarget(text string) (Target, error) {
	host, portText, err := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 {
		return Target{}, errShape
	}
	if addr, err := netip.ParseAddr(host); err == nil && addr.Zone() == "" {
		return Target{Addr: addr.Unmap(), Port: uint16(port)}, nil
	}
	name := strings.TrimSuffix(strings.ToLower(host), ".")
	if len(name) > maxNameBytes || !namePattern().MatchString(name) {
		return Target{}, errShape
	}
	return Target{Name: name, Port: uint16(port)}, nil
}

// entry is a line of a list. A wild one stands for every name below its own.
type entry struct {
	Target
	wild bool
}

func parseEntry(text string) (e entry, err error) {
	text, e.wild = strings.CutPrefix(text, "*.")
	if _, _, err := net.SplitHostPort(text); err != nil {
		text = net.JoinHostPort(strings.Trim(text, "[]"), defaultPort)
	}
	switch e.Target, err = ParseTarget(text); {
	case err != nil:
		return e, err
	case e.wild && !strings.Contains(e.Name, "."):
		return e, errors.New("want a name with a dot in it after the star")
	case e.Addr.IsValid() && barred(e.Addr):
		return e, errBarred
	}
	return e, nil
}

// CheckEntry reports why text cannot be on a list.
func CheckEntry(text string) error {
	_, err := parseEntry(text)
	return err
}

// List is what a fleet's previews may call. An entry that fails CheckEntry allows nothing.
type List []string

// exception, followed by a name, has Judge refuse that name. It fails CheckEntry, so no fleet file has one.
const exception = "!"

// Except returns a list under which Judge refuses some names, which lead to the cluster's own gateways.
func (l List) Except(names []string) List {
	l = slices.Clip(l)
	for _, name := range names {
		if slices.ContainsFunc(l, func(text string) bool {
			e, err := parseEntry(text)
			return err == nil && List{text}.Has(Target{Name: name, Port: e.Port})
		}) {
			l = append(l, exception+name)
		}
	}
	return l
}

// Has reports whether the target is on the list.
func (l List) Has(t Target) bool {
	return slices.ContainsFunc(l, func(text string) bool {
		e, err := parseEntry(text)
		if err == nil && e.wild {
			return e.Port == t.Port && strings.HasSuffix(t.Name, "."+e.Name)
		}
		return err == nil && e.Target == t
	})
}
