package upkeep

import (
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
)

const (
	// surveyPace is the pause between two cells of a survey, and surveyRest the one before a cell that could not be read is tried again.
	surveyPace = 5 * time.Millisecond
	surveyRest = time.Minute
)

// Surveyor learns the schemas of cells that were stored without one.
type Surveyor struct {
	kernel    *kernel.Live
	surveying atomic.Bool
}

// NewSurveyor returns one that works until the kernel stops.
func NewSurveyor(k *kernel.Live) *Surveyor { return &Surveyor{kernel: k} }

// StartIfNeeded begins a survey in the background, once the cells' packs are at hand.
func (s *Surveyor) StartIfNeeded(held control.Storage) {
	if !held.Schemas.Has(cellops.UnknownSchema) || held.Restoring != 0 {
		return
	}
	underWay := s.surveying.Swap(true)
	if underWay {
		return
	}
	go func() {
		defer s.surveying.Store(false)
		complete := s.survey()
		if !complete {
			_ = clock.Sleep(s.kernel.Context(), clock.System(), surveyRest) // The node has stopped.
		}
	}()
}

// survey commits no bytes to each such cell, so that neither this node nor a later one need read it again. It reports whether all went well.
func (s *Surveyor) survey() (ok bool) {
	cells, _, err := s.kernel.Engine.Cells(s.kernel.Context())
	ok = err == nil
	for _, cell := range cells {
		if cell.Schema != cellops.UnknownSchema {
			continue
		}
		if clock.Sleep(s.kernel.Context(), clock.System(), surveyPace) != nil {
			return false
		}
		_, _, err := kernel.Commit(s.kernel.Context(), s.kernel, sched.Background, cell.Name, kernel.Job[struct{}]{Run: func(c *kernel.Call) (struct{}, error) {
			if info := c.View.Info(); info.Schema == cellops.UnknownSchema && info.Bytes > 0 {
				c.Replace(c.WakeAt(info.Wake))
			}
			return struct{}{}, nil
		}})
		ok = ok && (err == nil || kernel.IsMoved(err))
	}
	return ok
}
