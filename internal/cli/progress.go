package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	terminalPace = 100 * time.Millisecond
	pipePace     = time.Second
)

// screen shows text that keeps changing: in place on a terminal, and as plain
// lines elsewhere. It skips texts that are replaced before their turn.
type screen struct {
	w    io.Writer
	size func() (columns, rows int, err error)

	mu           sync.Mutex
	next         func() string
	prefix       func() string
	shown        string
	lines        int
	due          *time.Timer
	notAgainTill time.Time
}

func newScreen(w io.Writer) *screen {
	s := &screen{w: w, prefix: func() string { return "" }}
	if file, ok := terminal(w); ok && os.Getenv("TERM") != "dumb" {
		s.size = func() (int, int, error) { return term.GetSize(int(file.Fd())) }
	}
	return s
}

func (s *screen) isTerminal() bool { return s.size != nil }

func (s *screen) set(text func() string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.due = time.AfterFunc(time.Until(s.notAgainTill), s.flush)
	}
	s.next = text
}

// flush shows the latest text now.
func (s *screen) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		return
	}
	s.due.Stop()
	text := s.next()
	if s.next = nil; text == s.shown {
		return
	}
	s.shown, text = text, s.prefix()+text
	if !s.isTerminal() {
		fmt.Fprintln(s.w, text)
		s.notAgainTill = time.Now().Add(pipePace)
		return
	}
	// Lines that wrap or scroll could not be erased.
	lines := strings.Split(text, "\n")
	if columns, rows, err := s.size(); err == nil && columns > 1 && rows > 1 {
		lines = lines[:min(len(lines), rows-1)]
		for i, line := range lines {
			lines[i] = fmt.Sprintf("%.*s", columns-1, line)
		}
	}
	fmt.Fprintf(s.w, "%s\x1b[J%s\n", strings.Repeat("\x1b[F", s.lines), strings.Join(lines, "\n"))
	s.lines, s.notAgainTill = len(lines), time.Now().Add(terminalPace)
}

// erase takes the text off a terminal, and drops one that has yet to be shown.
func (s *screen) erase() { s.replace("") }

// keep prints a line that stays, in the place of the text.
func (s *screen) keep(line string) { s.replace(line + "\n") }

func (s *screen) replace(lasting string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprint(s.w, strings.Repeat("\x1b[F", s.lines), textIf(s.lines > 0, "\x1b[J"), lasting)
	s.next, s.shown, s.lines = nil, "", 0
}

// progress shows a rollout as one line.
type progress struct {
	screen *screen
	began  time.Time
}

func newProgress(w io.Writer) progress {
	p := progress{newScreen(w), time.Now()}
	p.screen.prefix = func() string { return fmt.Sprintf("%5.1fs  ", time.Since(p.began).Seconds()) }
	return p
}

func (p progress) see(status fleet.Status) { p.screen.set(func() string { return headline(status) }) }

func (p progress) close() { p.screen.flush() }

// headline sums a status up in one line.
func headline(s fleet.Status) string {
	line := fmt.Sprintf("release %d %s", s.Release, s.Phase)
	if !s.Done && s.Phase != fleet.Provisioning {
		line += fmt.Sprintf(", %d%% moved", int(100*s.Moved))
	}
	if s.Health == fleet.Degraded || s.Health == fleet.Down {
		line += ", health " + string(s.Health)
	}
	return line + textIf(s.Unproven, ", unproven") + textIf(s.Reason != "", ": "+printable(s.Reason))
}
