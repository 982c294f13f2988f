package rpc

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// The versions of all that Sluice's processes say to each other. A build must work beside
// any other that speaks a version from OldestProtocol to Protocol, whichever of them calls.
// Each release raises Protocol, so that a peer can tell which fields it would ignore.
const (
	Protocol       = 8
	OldestProtocol = 7
)

// Protocols states the versions that this build speaks, as "1" or "1-2".
func Protocols() string { return protocols{OldestProtocol, Protocol}.String() }

// SharesProtocol reports whether this build can work beside one whose Protocols are stated.
func SharesProtocol(stated string) bool { return protocols{OldestProtocol, Protocol}.overlap(stated) }

// NewestProtocol returns that of the build which sent a header, or zero if it states none, as a browser does.
func NewestProtocol(header http.Header) int {
	stated, _ := parseProtocols(header.Get(ProtocolHeader))
	return stated.newest
}

type protocols struct{ oldest, newest int }

func (p protocols) String() string {
	if p.oldest == p.newest {
		return strconv.Itoa(p.newest)
	}
	return fmt.Sprintf("%d-%d", p.oldest, p.newest)
}

func (p protocols) overlap(stated string) bool {
	other, ok := parseProtocols(stated)
	return ok && max(other.oldest, p.oldest) <= min(other.newest, p.newest)
}

func parseProtocols(stated string) (_ protocols, ok bool) {
	from, to, _ := strings.Cut(stated, "-")
	oldest, oldestErr := strconv.Atoi(from)
	newest, newestErr := strconv.Atoi(cmp.Or(to, from))
	return protocols{oldest, newest}, oldestErr == nil && newestErr == nil
}
