package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file keeps wills from the processes that cannot resolve them. Controllers need not be asked: once one of protocol 7 has led, no older one does.

// readers is what the leader knows of the processes that read a fleet's leases, or its nodes' records.
type readers uint8

const (
	someUnknown readers = iota
	allResolveWills
	// someOlder has the fleet's nodes store every lease that lags a will.
	someOlder
)

func isOlder(m cluster.Member) bool { return m.Protocol < lease.WillProtocol }

// readers counts a host or a gateway for as long as the store lists it, since one that is silent may come back. The caller has the lock.
func (r *runner) readers() readers {
	gateways := r.term.gateways.role
	switch {
	case r.term.hosts.anyOlder(), slices.ContainsFunc(*gateways.last.Load(), isOlder), slices.ContainsFunc(r.known.Nodes, (*observe.Node).PredatesWills):
		return someOlder
	case gateways.listed.Load():
		return allResolveWills
	}
	return someUnknown
}

func (h *hostTable) anyOlder() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.sorted, func(m *machine) bool { return isOlder(m.Member) })
}

// forOlderFencer is for a recovery. A fencer that cannot resolve wills would find none of the lost node's leases.
func (r *runner) forOlderFencer(fencer, lost *observe.Node, ranges []keyspace.Range, send call) call {
	if !fencer.PredatesWills() || r.policy.Confined || lost.Report != nil && lost.Report.Protocol < lease.WillProtocol {
		return send
	}
	name, logNext := lost.Name, lost.LogNext()
	return func(ctx context.Context) error {
		if err := nodelog.RewriteLeases(ctx, r.data, name, ranges); err != nil {
			return err
		}
		err := send(ctx)
		// The node was lost between its mark and its will. Its heir is recovered like any holder, once the leases name that.
		if isTooNew(err) {
			if err := r.endLog(ctx, name, logNext); err != nil {
				return err
			}
			err = send(ctx)
		}
		if isTooNew(err) {
			return fmt.Errorf("nothing is lost, but only a program of Sluice 0.6.0 can recover it, so deploy one. That of 0.5.0 says: %w", err)
		}
		return err
	}
}

// isTooNew reports whether a node of protocol 6 has refused a will, or the mark before one. It calls both damage.
func isTooNew(err error) bool {
	return errors.Is(err, record.ErrDamaged) && strings.Contains(err.Error(), "it has format 4, and this Sluice has format 3")
}

// forOlderSweeper is for an order to delete a lost node's log. If the sweeper cannot read that, the leader deletes it.
func (r *runner) forOlderSweeper(order control.RecoverOrder, send call) call {
	return func(ctx context.Context) error {
		if err := send(ctx); r.policy.Confined || !isTooNew(err) {
			return err
		}
		return r.endLog(ctx, order.Lost, order.LogNext)
	}
}

// endLog completes a lost node's marks, and deletes its log unless it has other ranges. The leader can ask no relay, and so seals the lanes that the node used.
func (r *runner) endLog(ctx context.Context, lost string, logNext uint64) error {
	return nodelog.FenceAndDiscard(ctx, r.data, lost, nodelog.Evidence{LogNext: logNext}, r.term.config.Calendar.Now())
}
