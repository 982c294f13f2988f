package sockets

import (
	"context"
	"errors"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// sendTime is about how long a SocketSend takes further messages. Its gateway then sees progress, however slow the app is.
const sendTime = 250 * time.Millisecond

var (
	// errGap means that a client's earlier message was lost with a node, before it was saved.
	errGap = errors.New("the cell lacks an earlier message")
	// errPassedOver means that a message will never be applied, because the app failed on it or had closed its socket.
	errPassedOver = errors.New("the cell has closed the socket without applying a message")
)

// LongestMessage returns the size of the longest that a client may send.
func (s *Server) LongestMessage() int64 {
	return min(s.kernel.Limits.BodyBytes, s.kernel.Limits.IncomingBytes())
}

// TakeMessages gives the app a client's messages in turn. It does not wait until they are saved, so its answer is only for the gateway.
func (s *Server) TakeMessages(ctx context.Context, r *link.Request, arrived time.Time) (*link.Response, error) {
	response := &link.Response{Outcome: link.Answered, Status: http.StatusOK, Taken: link.Taken{Recorded: r.Inbound.After}}
	last := r.Socket.Seq + uint64(len(r.Inbound.Following))
	for one := r; ; {
		status, signal, err := s.takeMessage(ctx, one, arrived)
		switch seq := one.Socket.Seq; {
		case err != nil && one != r: // The gateway sends that one again.
			return response, nil
		case err != nil:
			return nil, err
		case status != http.StatusOK:
			response.Status, response.Taken = status, link.Taken{Through: last, Recorded: last}
			return response, nil
		case signal:
			response.Taken.Through = seq
		default:
			response.Taken = link.Taken{Through: seq, Recorded: seq}
		}
		if one.Socket.Seq == last || time.Since(arrived) > sendTime {
			return response, nil
		}
		next := r.Inbound.Following[one.Socket.Seq-r.Socket.Seq]
		if int64(len(next.Data)) > s.LongestMessage() { // It is refused when it comes first.
			return response, nil
		}
		one = &link.Request{
			Cell: r.Cell, ID: r.ID, Body: next.Data,
			Socket:  link.Socket{Op: link.SocketSend, ID: r.Socket.ID, Seq: one.Socket.Seq + 1, Binary: next.Binary},
			Inbound: link.Inbound{After: response.Taken.Recorded, Caller: r.Inbound.Caller},
		}
	}
}

func (s *Server) takeMessage(ctx context.Context, r *link.Request, arrived time.Time) (status int, signal bool, err error) {
	verdict, err := s.screen(ctx, r, arrived)
	if err != nil || verdict.signal {
		return http.StatusOK, true, err
	}
	work := s.hubs.MessageJob(r, verdict.failure)
	work.Arrived, work.Bytes = arrived, int64(len(r.Body))
	work.Observer = s.sampler.ObserverOf(r)
	a, proof, err := kernel.Commit(ctx, s.kernel, sched.Request, r.Cell, work)
	if err == nil && a.Status == http.StatusConflict { // A node that has been fenced lacks messages that are not lost.
		err = kernel.Prove(ctx, proof)
	}
	return a.Status, false, err
}
