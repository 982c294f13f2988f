package outbound

import (
	"errors"
	"net/netip"
	"testing"
)

func TestAPreviewCannotCallAFleetByItsOwnDomain(t *testing.T) {
	list := List{"*.example.com", "example.org:8443"}.Except([]string{"notes.example.com", "example.org", "unlisted.example.net"})
	for target, want := range map[Target]error{
		{Name: "notes.example.com", Port: 443}: errInside, {Name: "example.org", Port: 8443}: errInside, {Name: "api.example.com", Port: 443}: nil,
	} {
		if err := list.Judge(target, netip.MustParseAddr("203.0.113.9"), Inside{Domain: "cells.test"}); !errors.Is(err, want) {
			t.Errorf("%v: got %v, want %v", target, err, want)
		}
	}
}
