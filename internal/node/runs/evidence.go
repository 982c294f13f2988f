package runs

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// This file says what counts for or against a release. A stuck run's retry does neither, since the release that this one is compared with made none.

func (l *leg) task() tasks.Kept {
	return tasks.Kept{Route: "Run", Closure: app.RunFunction(l.run.Function), Run: func(ctx context.Context, c *kernel.Call, line *tasks.Line) ([]byte, error) {
		l.line = line
		ending := l.perform(ctx, c)
		counts, failure := l.verdict()
		if !counts {
			c.View.Conduct.Excuse()
		}
		if ending == nil {
			return nil, failure
		}
		return ending.encode(), failure
	}}
}

// verdict is that on a leg which is over. One that its cell has left or given up shows nothing of the release.
func (l *leg) verdict() (counts bool, failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.crashed:
		return !l.isRetry, app.ErrProcessLost
	case l.ending == nil, l.ending.news == yields:
		return false, nil
	case l.ending.news == diverged:
		return !l.isRetry, errors.New(string(l.ending.data))
	case l.ending.failed:
		return true, errors.New(string(l.ending.data))
	}
	return true, nil
}

// countStep counts a step that has ended. The steps of a function share a route, since their names may be many.
func (l *leg) countStep(c *kernel.Call, entry rundb.Item) {
	if !l.line.IsWanted() { // The step may have failed only because it was aborted.
		return
	}
	call := evidence.Call{Work: evidence.Tasks, Route: evidence.StepsOf(l.run.Function)}
	if entry.Failed { // The error's text may have a user's data.
		call.Ending, call.Line = evidence.Failure, fmt.Sprintf("step %q failed", entry.Name)
		c.Complain("a step failed", errors.New(string(entry.Data)), "run", l.run.ID, "step", entry.Name)
	}
	l.mu.Lock()
	excused := l.isRetry && entry.Failed
	l.mu.Unlock()
	if !excused {
		l.line.Tell(call)
	}
}
