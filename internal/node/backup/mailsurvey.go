package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// surveyMemory is how long a node remembers what it found in a range, for the same backup's next survey.
const surveyMemory = time.Minute

// mailSurveyor tells backups what cells have sent and received. It opens only those with a commit since it last looked.
type mailSurveyor struct {
	// found has a *surveyedRange for each keyspace.Range.
	found sync.Map
	// turn lets one cell be read at a time, so that a survey takes one core at most.
	turn sync.Mutex
}

// surveyedRange never changes.
type surveyedRange struct {
	cells map[cellops.Info]cellops.MailState
}

func (s *mailSurveyor) recall(span keyspace.Range) *surveyedRange {
	if found, ok := s.found.Load(span); ok {
		return found.(*surveyedRange)
	}
	return &surveyedRange{}
}

func (s *mailSurveyor) remember(span keyspace.Range, found *surveyedRange) {
	s.found.Store(span, found)
	time.AfterFunc(surveyMemory, func() { s.found.CompareAndDelete(span, found) })
}

func (b *Server) surveyMail(ctx context.Context, survey cellops.MailSurvey) (map[keyspace.Range]cellops.RangeMail, error) {
	const parallelRanges = 64 // Most of the time goes to waiting for the proof of each range.
	var mu sync.Mutex
	var ranges errgroup.Group
	ranges.SetLimit(parallelRanges)
	answer := map[keyspace.Range]cellops.RangeMail{}
	for span, known := range survey {
		ranges.Go(func() error {
			found, err := b.surveyRange(ctx, span)
			if err != nil {
				return err
			}
			if found.Version == known {
				found.Cells, found.Present, found.Begun = nil, nil, nil
			}
			mu.Lock()
			defer mu.Unlock()
			answer[span] = found
			return nil
		})
	}
	if err := ranges.Wait(); len(answer) == 0 {
		return nil, command.ForOperator(nil, err, false)
	}
	return answer, nil
}

func (b *Server) surveyRange(ctx context.Context, span keyspace.Range) (cellops.RangeMail, error) {
	images, err := b.kernel.Engine.Images(ctx, span, func(cellops.Info) bool { return true })
	if err != nil {
		return cellops.RangeMail{}, err
	}
	earlier, now := b.surveyor.recall(span), &surveyedRange{make(map[cellops.Info]cellops.MailState, len(images))}
	answer, version := cellops.RangeMail{Cells: map[string]cellops.MailState{}}, sha256.New()
	begun := make(map[keyspace.Hash]int64, len(images))
	for _, image := range images {
		state, known := earlier.cells[image.Info]
		if !known {
			state, err = b.mailStateOf(ctx, image)
			if err != nil {
				return cellops.RangeMail{}, err
			}
		}
		now.cells[image.Info] = state
		if !celldb.IsRemnant(image.Info.Bytes) {
			begun[keyspace.HashOf(image.Info.Name)] = image.Begun
		}
		if state.Print != 0 {
			answer.Cells[image.Info.Name] = state
			fmt.Fprintf(version, "%q %d %t\n", image.Info.Name, state.Print, state.Deleted)
		}
	}
	b.surveyor.remember(span, now)
	answer.Present = slices.Sorted(maps.Keys(begun))
	for _, cell := range answer.Present {
		answer.Begun = append(answer.Begun, begun[cell])
	}
	fmt.Fprint(version, answer.Present, answer.Begun)
	answer.Version = cellops.Sum(version.Sum(nil))
	return answer, nil
}

// mailStateOf takes a damaged cell for one without mail. The backup finds the damage when it reads the cell, and names it.
func (b *Server) mailStateOf(ctx context.Context, image engine.Image) (cellops.MailState, error) {
	b.surveyor.turn.Lock()
	state, err := cellfile.MailState(ctx, b.kernel.Pool, b.kernel.Engine.Open(ctx, image), image.Info.Bytes)
	b.surveyor.turn.Unlock()
	if err == nil {
		return state, nil
	}
	// A compaction may have taken the image's packs, which a transaction does not mind.
	state, refusal, err := command.Operate(ctx, b.kernel, sched.Background, image.Info.Name, false, func(c *kernel.Call) (cellops.MailState, error) {
		if c.View.Info().Bytes == 0 {
			return cellops.MailState{}, nil
		}
		return cellfile.MailState(c.Context(), b.kernel.Pool, c.View, c.View.Info().Bytes)
	})
	if kernel.IsDamage(err) || celldb.IsCorrupt(refusal) {
		return cellops.MailState{}, nil
	}
	return state, errors.Join(err, refusal)
}
