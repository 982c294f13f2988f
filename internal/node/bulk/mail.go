package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

var errHeld = command.Refuse(http.StatusServiceUnavailable, hold.ErrHeld)

// Mail gives a letter to App.OnMail in the first cells of a batch, one at a time, and passes over those that have had it.
func (s *Server) Mail(ctx context.Context, letter cellops.Circular) (page cellops.Page, _ error) {
	if !s.kernel.App.Has(app.OnMail) {
		return page, command.Refuse(http.StatusBadRequest, errors.New("the app has no OnMail"))
	}
	if err := delivery.CheckPayload("mail", letter.Payload); err != nil {
		return page, command.Refuse(http.StatusBadRequest, err)
	}
	if err := s.mailing.Acquire(ctx, 1); err != nil {
		return page, err
	}
	defer s.mailing.Release(1)
	images, err := s.images(ctx, letter.Batch)
	if err != nil {
		return page, err
	}
	page, proofs, err := s.deliver(ctx, letter, images)
	// Safeguard: a page of letters is saved before it is answered.
	for _, proof := range proofs {
		err = cmp.Or(err, proof.Wait(ctx))
	}
	return page, err
}

// deliver fails only if not even the first cell can be tried now.
func (s *Server) deliver(ctx context.Context, letter cellops.Circular, cells []engine.Image) (page cellops.Page, proofs []engine.Proof, _ error) {
	began := time.Now()
	s.writing.Resume()
	defer s.writing.Suspend()
	for i, image := range cells {
		got, proof, err := kernel.Commit(ctx, s.kernel, sched.Background, image.Info.Name, s.letterJob(letter))
		switch passing := err != nil && (command.IsPassing(err) || ctx.Err() != nil); {
		case passing && i == 0:
			return page, nil, err
		case passing:
			page.Next = cells[i-1].Info.Name
			return page, proofs, nil
		case err != nil:
			page.Cells = append(page.Cells, failed(image.Info.Name, err))
		case got.failure != nil:
			page.Cells = append(page.Cells, failed(image.Info.Name, got.failure))
		case got.had:
			page.Had++
		case got.took:
			page.Done++
		}
		if proof != nil {
			proofs = append(proofs, proof)
		}
		s.writing.After(ctx, got.written, proof, letter.BytesPerSecond)
		if i < len(cells)-1 && time.Since(began) >= pageTime {
			page.Next = image.Info.Name
			break
		}
	}
	return page, proofs, nil
}

// receipt is what one cell has made of a letter. It is zero if the cell has been deleted since it was listed.
type receipt struct {
	took, had bool
	written   int64
	failure   error
}

func (s *Server) letterJob(letter cellops.Circular) kernel.Job[receipt] {
	run := func(c *kernel.Call) (receipt, error) {
		if kernel.IsEmpty(c.View.Info()) {
			c.Replace(nil)
			return receipt{}, nil
		}
		if s.holds.IsHeld(c.Cell) {
			return receipt{}, errHeld
		}
		// Safeguard: a cell takes a fleet's letter once.
		if had, err := answerdb.Of(c.DB).HasMark(letter.Mark); had || err != nil {
			return receipt{had: true}, err
		}
		c.View.Conduct.Excuse() // An operator's mistake in the payload says nothing of the release.
		c.View.Conduct.Heard(letter.Payload)
		err := c.RunApp(kernel.NewEvent("OnMail", "", binary.BigEndian.Uint64(letter.Mark[:])), func(ctx context.Context) error {
			if err := answerdb.Of(c.DB).AddMark(letter.Mark[:]); err != nil {
				return err
			}
			return c.Notify(ctx, app.Event{Kind: app.OnMail, Data: letter.Payload})
		})
		return receipt{took: true, written: c.DB.WrittenBytes()}, err
	}
	return kernel.Job[receipt]{Run: run, Bytes: int64(len(letter.Payload)), Undone: func(_ *kernel.Call, _ receipt, failure error) (receipt, error) {
		if errors.Is(failure, errHeld) {
			return receipt{}, failure
		}
		return receipt{failure: failure}, nil
	}}
}
