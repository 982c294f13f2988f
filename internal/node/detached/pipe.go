package detached

import (
	"context"
	"errors"
	"io"
	"time"

	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/protocol/link"
)

var errBrokenOff = errors.New("the detached request's answer was broken off")

// pipe takes pieces to a gateway. It holds none, so the app waits while its client does not read.
type pipe struct {
	// ctx ends with the request.
	ctx    context.Context
	pieces chan link.Piece
	// last has the last piece, unless the answer is broken off, and is then closed.
	last chan link.Piece
}

func (p *pipe) send(piece link.Piece) error {
	select {
	case p.pieces <- piece:
		return nil
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

// finish ends an answer, given the app's failure.
func (p *pipe) finish(to *link.Request, w *request.Streamer, failure error, mayHaveSaved bool) {
	whole, err := w.Close(failure, mayHaveSaved)
	switch {
	case p.ctx.Err() != nil: // The app may have returned only for that.
	case whole.Status != 0:
		p.last <- link.ResponsePiece(whole.Response(to))
	case err == nil:
		p.last <- link.EndPiece()
	}
}

// drain writes the pieces, and signs of life. It does not wait for an app that outlasts its request.
func (p *pipe) drain(w io.Writer) (err error) {
	ping := time.NewTicker(link.ClaimPing)
	defer ping.Stop()
	for err == nil {
		select {
		case piece := <-p.pieces:
			_, err = w.Write(piece)
		case <-ping.C:
			_, err = w.Write(link.PingPiece())
		case piece, whole := <-p.last:
			if !whole && p.ctx.Err() == nil {
				return errBrokenOff
			} else if !whole {
				return p.sayWhy(w)
			}
			_, err = w.Write(piece)
			return err
		case <-p.ctx.Done():
			return p.sayWhy(w)
		}
	}
	return err
}

// sayWhy is for a request that has been ended. A gateway that has had its head takes this for a break.
func (p *pipe) sayWhy(w io.Writer) error {
	_, err := w.Write(link.ResponsePiece(&link.Response{Outcome: link.Unknown, Reason: context.Cause(p.ctx).Error()}))
	return err
}
