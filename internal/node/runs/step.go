package runs

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/kernel"
)

func (l *leg) beginStep(cell, name string) (app.Reply, error) {
	if entry, err := l.enter(rundb.Step, name); entry != nil || err != nil {
		return answerOf(entry, err)
	}
	if err := l.mayGoOn(); err != nil {
		return app.Reply{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.step = name
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %q", cell, l.run.Nonce, l.calls, name))
	return app.Reply{Key: hex.EncodeToString(sum[:16])}, nil
}

func (l *leg) endStep(c *kernel.Call, result []byte, failure error) (app.Reply, error) {
	l.mu.Lock()
	name, over := l.step, l.over
	l.step = ""
	l.mu.Unlock()
	if over {
		return app.Reply{}, app.ErrRunPaused
	} else if name == "" {
		return app.Reply{}, errors.New("no step is under way")
	}
	entry := entryOf(rundb.Step, name, result, failure)
	l.countStep(c, entry)
	if _, mistaken := errors.AsType[app.Mistake](failure); mistaken {
		l.mu.Lock()
		l.mistake = &entry
		l.mu.Unlock()
		return l.leave(entry)
	}
	if err := l.saveStep(entry); err != nil {
		return app.Reply{}, err
	}
	return l.leave(entry)
}

// saveStep returns once the cell has a step's entry. After an error, the leg is over.
func (l *leg) saveStep(entry rundb.Item) error {
	// Safeguard: a step's result is saved before the function goes on.
	if l.line.Send(report{news: stepEnded, name: entry.Name, failed: entry.Failed, data: entry.Data}.encode()) != nil || l.line.Flush() != nil {
		return l.end(nil)
	}
	// Whatever follows the step is for the cell's new release.
	return l.mayGoOn()
}

// saveMistake is called when the function returns or makes another call, and so has caught any mistake of its last step.
// Had the journal a mistake that ends the function, no release could mend the run.
func (l *leg) saveMistake() {
	l.mu.Lock()
	entry := l.mistake
	l.mistake, l.isRetry = nil, l.isRetry && entry == nil
	l.mu.Unlock()
	if entry != nil {
		_ = l.saveStep(*entry) // The caller finds the leg over.
	}
}
