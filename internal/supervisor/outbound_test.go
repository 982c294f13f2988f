package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/outbound"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

// Every address here is on loopback, and is this test's own listener.
func TestANameIsDialledOnlyWhereItWasJudged(t *testing.T) {
	outside, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("needs a second loopback address: ", err)
	}
	defer outside.Close()
	port := outside.Addr().(*net.TCPAddr).Port
	own := testkit.Must(net.Listen("tcp", fmt.Sprint("127.0.0.3:", port)))
	defer own.Close()
	good, bad := netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")

	var answer []netip.Addr
	var lookups int
	var lost error
	s := &Supervisor{config: Config{
		Resolve: func(context.Context, string) ([]netip.Addr, error) { lookups++; return answer, nil },
		Inside: func(context.Context) (outbound.Inside, error) {
			return outbound.Inside{Addrs: []netip.Prefix{netip.PrefixFrom(bad, 32)}, Domain: "localhost"}, lost
		},
	}}
	name := fmt.Sprint("api.example.test:", port)
	allowed := &confinement{Outbound: outbound.List{name, outside.Addr().String(), own.Addr().String()}}
	for _, c := range []struct {
		ask     string
		answer  []netip.Addr
		lost    error
		want    string
		lookups int
	}{
		{name, []netip.Addr{good}, nil, outside.Addr().String(), 1},
		{name, []netip.Addr{bad}, nil, "the cluster's own", 1},
		{name, []netip.Addr{bad, good}, nil, outside.Addr().String(), 1},
		{own.Addr().String(), nil, nil, "the cluster's own", 0},
		{"secret." + name, []netip.Addr{good}, nil, "only to the store", 0},
		{name, []netip.Addr{good}, errors.New("no store"), "cannot tell", 0},
	} {
		answer, lost, lookups = c.answer, c.lost, 0
		conn, err := s.dialFor(t.Context(), allowed, c.ask)
		got := fmt.Sprint(err)
		if err == nil {
			got = conn.RemoteAddr().String()
			conn.Close()
		}
		if !strings.Contains(got, c.want) || lookups != c.lookups {
			t.Errorf("%s at %v: got %s after %d lookups, want %s", c.ask, c.answer, got, lookups, c.want)
		}
	}
}

func TestAMachineThatJoinsDuringALookupIsNotDialled(t *testing.T) {
	gateway := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer gateway.Close()
	addr := gateway.Addr().(*net.TCPAddr).AddrPort()
	inside := outbound.Inside{Domain: "localhost"}
	s := &Supervisor{config: Config{
		Resolve: func(context.Context, string) ([]netip.Addr, error) {
			inside.Addrs = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
			return []netip.Addr{addr.Addr()}, nil
		},
		Inside: func(context.Context) (outbound.Inside, error) { return inside, nil },
	}}
	name := fmt.Sprint("api.example.test:", addr.Port())
	if _, err := s.dialFor(t.Context(), &confinement{Outbound: outbound.List{name, addr.String()}}, name); !strings.Contains(fmt.Sprint(err), "the cluster's own") {
		t.Errorf("got %v", err)
	}
}

// The resolver is a table, and the balancer is this test's own listener.
func TestAPreviewCannotCallABalancerThatANameOfItsParentLeadsTo(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	balancer := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer balancer.Close()
	go func() {
		for conn, err := balancer.Accept(); err == nil; conn, err = balancer.Accept() {
			fmt.Fprint(conn, "connected")
			conn.Close()
		}
	}()
	addr := balancer.Addr().(*net.TCPAddr).AddrPort()
	h := newHost(t, Config{
		Inside: func(context.Context) (outbound.Inside, error) { return outbound.Inside{Domain: "cells.test"}, nil },
		Resolve: func(ctx context.Context, name string) ([]netip.Addr, error) {
			if name == "silent.test" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			if name == "api.example.test" || name == "notes.example.test" {
				return []netip.Addr{addr.Addr()}, nil
			}
			return nil, &net.DNSError{IsNotFound: name == "notes.cells.test"}
		},
	})
	listed := fmt.Sprint("api.example.test:", addr.Port())
	for parent, want := range map[string]string{
		"notes.cells.test": "connected", "notes.example.test": "the cluster's own", "failing.test": "cannot tell",
		"notes.cells.test failing.test silent.test":        "connected",
		"notes.cells.test failing.test notes.example.test": "the cluster's own",
	} {
		order := h.startOrder(strings.ReplaceAll(parent, " ", "-"))
		order.Config.Limits.MemoryBytes = 1 << 30
		order.Confined, order.Outbound, order.ParentNames = true, outbound.List{listed, addr.String()}, strings.Fields(parent)
		preview := h.start(order)
		testkit.Must(tell(preview, "print ready"))
		h.restart(func() {})
		if got := fmt.Sprint(tell(preview, "dial "+listed)); !strings.Contains(got, want) {
			t.Errorf("with a parent at %s, got %s", parent, got)
		}
	}

	order := h.startOrder("older-than-the-domain")
	order.Config.Fleet, order.Config.Limits.MemoryBytes = "pr.notes", 1<<30
	order.Confined, order.Outbound, order.ParentNames = true, outbound.List{listed, addr.String()}, []string{"notes.cells.test"}
	preview := h.start(order)
	if got := fmt.Sprint(tell(preview, "dial "+listed)); !strings.Contains(got, "connected") {
		t.Errorf("before the parent has the domain, got %s", got)
	}
	parent := fleet.Fleet{ID: "notes", Name: "notes", Spec: fleet.DefaultSpec()}
	parent.Spec.Domains = []string{"notes.example.test"}
	testkit.Must(record.Swap(t.Context(), record.Store{Bucket: h.config.Bucket, Clock: clock.System()}, fleet.Key("notes"), record.Record[fleet.Fleet]{}, parent))
	time.Sleep(5 * time.Second) // That is how old a host's answer may be.
	if got := fmt.Sprint(tell(preview, "dial "+listed)); !strings.Contains(got, "the cluster's own") {
		t.Errorf("once the parent has the domain, got %s", got)
	}
}
