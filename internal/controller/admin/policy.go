package admin

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// The endpoints of freezes and of a second person.
const (
	// Freeze takes a Reason, and any Until.
	Freeze   Endpoint[Change[fleet.Freeze], Receipt] = "/v1/freeze"
	Unfreeze Endpoint[Change[None], Receipt]         = "/v1/unfreeze"
	// AcceptReport takes the ID of a report, which somebody else's deploy may then name.
	AcceptReport Endpoint[Change[string], Receipt] = "/v1/accept-report"
)

func (s *server) mountPolicy() {
	serve(s, Freeze, changes(Admin, "freeze"), func(ctx context.Context, c Change[fleet.Freeze]) (Receipt, error) {
		c.With.By, c.With.Since, c.With.Until = callerOf(ctx).String(), s.now(), c.With.Until.UTC()
		return amend(ctx, s, c, func(f fleet.Fleet, c Change[fleet.Freeze]) (fleet.Fleet, error) { return f.Frozen(c.With) })
	})
	serveChange(s, Unfreeze, changes(Admin, "unfreeze"), func(f fleet.Fleet, _ Change[None]) (fleet.Fleet, error) { return f.Unfrozen(), nil })
	serve(s, AcceptReport, changes(Deployer, "rollout accept --accept-report"), s.acceptReport)
}

func (s *server) acceptReport(ctx context.Context, c Change[string]) (Receipt, error) {
	known, err := s.Controller.Fleet(c.Fleet)
	if err = cmp.Or(err, fleet.CheckReportID(c.With)); err != nil {
		return Receipt{}, err
	}
	if _, err := s.reported(ctx, known, c.With); err != nil {
		return Receipt{}, err
	}
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[string]) (fleet.Fleet, error) {
		return f.Approved(fleet.Approval{Report: c.With, Person: callerOf(ctx).person(), At: s.now()}), nil
	})
}

// permitted wraps every change that an operator makes to a fleet's record.
func (s *server) permitted(ctx context.Context, asked fleet.Shortcuts, change func(fleet.Fleet) (fleet.Fleet, error)) func(fleet.Fleet) (fleet.Fleet, error) {
	who := callerOf(ctx)
	return func(f fleet.Fleet) (fleet.Fleet, error) {
		next, err := change(f)
		if err == nil {
			err = f.Permit(next, fleet.Actor{Person: who.person(), Admin: who.Role == Admin}, asked, s.present())
		}
		if err != nil {
			return f, err
		}
		return next, nil
	}
}

func (c Change[T]) shortcuts() fleet.Shortcuts {
	asked := fleet.Shortcuts{Urgent: c.Urgent, Force: c.Force, Accepts: len(c.Accept)+len(c.AcceptPaths) > 0}
	if program, deploys := any(c.With).(Program); deploys {
		asked.Program, asked.Urgent = program.Digest, c.Urgent || program.Urgent
		if len(c.Reported) > 0 { // A report without rows accepts nothing.
			asked.Report = program.AcceptReport
		}
	}
	return asked
}

// person names whom a token acts for. Each that root makes is a person of its own. Whoever else makes a token has seen its text, and so is taken to hold it.
func (t Token) person() string {
	maker, _, _ := strings.Cut(t.By, " ")
	if maker == RootName {
		maker = ""
	}
	return cmp.Or(t.Person, maker, t.Name) // A token of 0.5.0 has only its maker's name.
}

// personOf returns the person of a token that the caller makes.
func (c caller) personOf(name string) string {
	if c.Name == RootName {
		return name
	}
	return c.person()
}

func freezeDetail(z fleet.Freeze) []string {
	words := []string{fmt.Sprintf("--reason %q", z.Reason)}
	if !z.Until.IsZero() {
		words = append([]string{"--until", z.Until.UTC().Format("2006-01-02T15:04:05Z")}, words...)
	}
	return words
}
