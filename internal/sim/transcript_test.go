package sim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/diff"

	"sluice.dev/sluice/internal/testkit"
)

var update = flag.Bool("update", false, "rewrite the decisions in the transcripts")

// TestTranscripts plays each file in transcripts/, whose README explains them. Expectations
// must hold in any build. The decisions are compared in one where only the seed makes choices.
func TestTranscripts(t *testing.T) {
	pattern := "transcripts/*.txt"
	if testkit.Quick() {
		pattern = "transcripts/[012][0-9]-*.txt" // The first ones tell the common cases.
	}
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			switch played := playTranscript(t, string(text)); {
			case !*ordered || played == string(text):
			case *update:
				if err := os.WriteFile(path, []byte(played), 0o644); err != nil {
					t.Fatal(err)
				}
			default:
				t.Errorf("the decisions have changed; if they are right, run go test ./internal/sim -run Transcripts -update\n%s",
					diff.Diff(path, text, "played", []byte(played)))
			}
		})
	}
	if !*ordered && !t.Failed() && !testing.Short() {
		rerunOrdered(t, fmt.Sprint("-update=", *update))
	}
}

// transcript is a testbed that a text drives, and that writes down what the controllers do.
type transcript struct {
	*testbed
	// The simulation's mu guards these.
	out    strings.Builder
	quiet  bool
	events map[string]int

	// began is when the last command that set something up ended. Times are told from then.
	began time.Duration
	// sick has what each node or host falsely reports.
	sick map[string]string
	// dry is the client of the last dry run.
	dry *dryRunner
}

const outputIndent = "    "

func playTranscript(t *testing.T, text string) (played string) {
	simulate(t, 1, func(t *testing.T, s *simulation) {
		p := &transcript{testbed: newTestbed(t, s), events: map[string]int{}, sick: map[string]string{}}
		s.controllerLog, s.tamper = slog.New(narrator{p: p}), p.falsify
		if strings.Contains(text, "\nslow ") {
			s.ailments = ailments{}
			s.allowAilments()
		}
		defer func() {
			if s.set(func() { played, p.quiet = p.out.String(), true }); t.Failed() {
				t.Logf("so far:\n%s", played)
			}
		}()
		p.run(0, func(*testbed) {
			s.set(p.out.Reset)
			for line := range strings.Lines(text) {
				if !strings.HasPrefix(line, outputIndent) {
					s.set(func() { p.out.WriteString(line) })
					p.obey(strings.TrimSpace(line))
				}
			}
		})
	})
	return played
}

// say writes a line of output.
func (p *transcript) say(format string, args ...any) {
	now := p.Now()
	p.set(func() {
		if !p.quiet {
			fmt.Fprintf(&p.out, "%s%6.2fs  %s\n", outputIndent, (now - p.began).Seconds(), strings.ReplaceAll(fmt.Sprintf(format, args...), fleetName+"-", ""))
		}
	})
}

// narrator is a log that keeps the fleets' events and the changes of leader.
type narrator struct {
	p          *transcript
	controller string
}

func (narrator) Enabled(context.Context, slog.Level) bool { return true }
func (n narrator) WithGroup(string) slog.Handler          { return n }

func (n narrator) WithAttrs(attrs []slog.Attr) slog.Handler {
	n.controller = attrs[0].Value.String()
	return n
}

func (n narrator) Handle(_ context.Context, r slog.Record) error {
	var kind string
	for a := range r.Attrs {
		if a.Key == "event" {
			kind = a.Value.String()
		}
	}
	if r.Message == "leading" {
		kind, r.Message = "leader", n.controller+" leads"
	}
	if kind != "" {
		n.p.set(func() { n.p.events[kind]++ })
		n.p.say("%-11s %s", kind, r.Message)
	}
	return nil
}
