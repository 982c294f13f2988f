package celldb

import (
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/protocol/migration"
)

const (
	// An app that writes its values into its SQL has no end of texts. So only so many are
	// remembered as seen, and after as many, only so many new ones are parsed in a second.
	maxSeenTexts, textsPerSecond = 4096, 50
	maxParsedBytes               = 16 << 10
)

// statementLog keeps the statements that the app has run, so that a later rollback to it can be tried.
type statementLog struct {
	mu    sync.Mutex
	seen  map[uint64]struct{}
	pace  *rate.Limiter
	known migration.Statements
	// omitted says that a text has gone unparsed.
	omitted bool
}

func newStatementLog() *statementLog {
	return &statementLog{seen: map[uint64]struct{}{}, pace: rate.NewLimiter(textsPerSecond, maxSeenTexts)}
}

// note takes in SQL that has compiled.
func (l *statementLog) note(sql string) {
	if !l.isWorthParsing(sql) {
		return
	}
	found := migration.StatementsOf(sql)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known = l.known.With(found)
}

// isWorthParsing reports whether a text is new and within the bounds. It notes an omission if it is new and beyond them.
func (l *statementLog) isWorthParsing(sql string) bool {
	sum := xxhash.Sum64String(sql)
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, seen := l.seen[sum]; seen {
		return false
	}
	if len(sql) > maxParsedBytes || !l.pace.Allow() {
		if !l.omitted {
			l.known, l.omitted = l.known.With(migration.Statements{migration.Omitted}), true
		}
		return false
	}
	if len(l.seen) == maxSeenTexts {
		clear(l.seen)
	}
	l.seen[sum] = struct{}{}
	return true
}

// Statements returns those that the app has run, less the first so many.
func (p *Pool) Statements(skip int) migration.Statements {
	l := p.statements
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known[min(max(skip, 0), len(l.known)):]
}
