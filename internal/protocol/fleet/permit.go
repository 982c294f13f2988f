package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// This file says which changes a freeze and a fleet's policy allow. It looks at what an order does to the record, and not at
// which order that is, so a new way to make or to accept a release is covered too. journal/second-person.md has the reasons.

// TeamPolicy is the fleet file's policy.
type TeamPolicy struct {
	// SecondPerson keeps a release's authors from letting it past anything that would stop it. It is off because one person
	// could then ship no intended difference. Turn it on once the fleet has two people with tokens of their own.
	SecondPerson bool `json:"secondPerson,omitempty" yaml:"secondPerson"`
}

// Actor is who gives an order. All of one person's tokens have the same Person.
type Actor struct {
	Person string
	Admin  bool
}

// Shortcuts is what an order asks for the release that it makes or queues.
type Shortcuts struct {
	// Program is the digest that a deploy names, or empty for any other order.
	Program string
	Urgent  bool
	Force   bool
	// Accepts says that it accepts routes or paths. Report is the ID of a report whose rows it accepts.
	Accepts bool
	Report  string
}

// ForbiddenError means that a request is not its sender's to make, and changed nothing.
type ForbiddenError string

func (e ForbiddenError) Error() string { return string(e) }

func needsAnother(format string, args ...any) error {
	return ForbiddenError("policy.secondPerson: " + fmt.Sprintf(format, args...))
}

// Permit says why an order may not turn f into next. The policy that counts is the one before the order.
func (f Fleet) Permit(next Fleet, who Actor, asked Shortcuts, now clock.Reading) error {
	if !f.Exists() {
		return nil
	}
	if err := cmp.Or(f.checkFreeze(next, now), f.checkHeldRoutes(next)); err != nil {
		return err
	}
	if next.Spec.Team != f.Spec.Team && !who.Admin && f.Parent == "" {
		return ForbiddenError("the file would change policy, which needs the role admin")
	}
	if !f.Spec.Team.SecondPerson {
		return nil
	}
	if err := cmp.Or(f.permitRules(next, who), f.permitHolds(next, who), f.permitPause(next, who)); err != nil {
		return err
	}
	if next.Newest().Number != f.Newest().Number || asked.Program != "" {
		return f.permitRelease(next, who, asked, now.At)
	}
	return f.permitSteering(next, who)
}

// permitRules leaves weaker rules to admins, who could also end the policy. Anybody else could weaken them first and deploy afterwards.
func (f Fleet) permitRules(next Fleet, who Actor) error {
	weaker := next.Spec.weakerKey(f.Spec)
	switch {
	case next.Deleted:
		return needsAnother("%s would lose its policy if it were deleted and made again, so apply a file without the policy first", f.Name)
	case weaker == "", who.Admin && !next.Spec.Team.SecondPerson:
	case !who.Admin:
		return needsAnother("the file would weaken %s, which needs the role admin", weaker)
	case !f.isImpartialAdmin(who, f.Newest().Number) || next.Newest().Number != f.Newest().Number:
		return needsAnother("the file would weaken %s, which the newest release's author may not do: ask another admin, and change no settings with it", weaker)
	}
	return nil
}

// permitHolds leaves a hold to the person who gave it, as a pause is. Another who could renew it would make it their own.
func (f Fleet) permitHolds(next Fleet, who Actor) error {
	if f.isImpartialAdmin(who, f.Newest().Number) {
		return nil
	}
	for _, h := range f.Holds {
		stands := slices.Contains(next.Holds, h) && keepsAll(next.Spec.Groups[h.Group], f.Spec.Groups[h.Group], isSame)
		if !stands && h.Person != who.Person {
			return needsAnother("%s holds the group %s, so only %[1]s can end or change that, or an admin who is no author of release %[3]d", h.Person, h.Group, f.Newest().Number)
		}
	}
	return nil
}

// permitPause leaves a pause to the people who gave it, whatever else the order does.
func (f Fleet) permitPause(next Fleet, who Actor) error {
	other := slices.IndexFunc(f.PausedBy, func(person string) bool { return person != who.Person })
	if lifts := f.Paused && !next.Paused; lifts && other >= 0 && !f.isImpartialAdmin(who, f.PausedAt) {
		return needsAnother("%s has paused the rollout, so only %[1]s can resume it, or an admin who is no author of release %d or of what is paused with it", f.PausedBy[other], f.PausedAt)
	}
	return nil
}

func (f Fleet) permitRelease(next Fleet, who Actor, asked Shortcuts, now time.Time) error {
	made := next.Newest()
	if asked.Program != "" {
		made = Release{Digest: asked.Program, Config: next.Config}
	}
	bad, condemned := f.condemnation(made.Digest, made.Config)
	switch {
	case made.SkipsStops():
	case asked.Urgent && (!f.Newest().runs(made.Digest, made.Config) || f.isAuthor(who, f.Newest())):
		return needsAnother("a release's author cannot use --urgent. Leave it out, and have somebody else deploy the same program with it. A rollback needs nobody else")
	case asked.Accepts:
		return needsAnother("a release's author cannot use --accept or --accept-path. Leave them out, and have somebody else run `sluice rollout accept %s`", f.Name)
	case asked.Report != "" && !f.approvedByAnother(asked.Report, who, now):
		return needsAnother("somebody else must accept the report first, with `sluice rollout accept %s --accept-report %s`", f.Name, asked.Report)
	case asked.Force && (!condemned || f.isAuthor(who, bad.Release)):
		return needsAnother("--force is only for releasing again what somebody else has released, and was judged bad")
	case condemned && f.isAuthor(who, bad.Release):
		return needsAnother("%s is an author of release %d, which was judged bad, so somebody else must release that again", who.Person, bad.Number)
	}
	return nil
}

func (f Fleet) permitSteering(next Fleet, who Actor) error {
	newest := f.Newest()
	if deed := f.waiverIn(next); deed != "" && f.isAuthor(who, newest) {
		return needsAnother("%s is an author of release %d, so somebody else must %s. A token counts as the admin who made it, unless that is root", who.Person, newest.Number, deed)
	}
	return nil
}

// waiverIn names the way in which next lets the newest release past something that holds it in f, or is empty.
func (f Fleet) waiverIn(next Fleet) string {
	before, after := f.Progress.Rollout.Comparison, next.Progress.Rollout.Comparison
	switch {
	case f.Verdict(f.Newest()) != "" && next.Verdict(f.Newest()) == "":
		return "overrule its verdict"
	case next.Promoted > f.Promoted && slices.Equal(next.Stages(), f.Stages()): // Other stages are counted anew.
		return "promote it"
	case len(next.Newest().PromotedGroups) > len(f.Newest().PromotedGroups):
		return "promote it"
	case before != nil && (after == nil || after.Unaccepted < before.Unaccepted):
		return "accept its differences"
	case !next.DamageKnown.Equal(f.DamageKnown):
		return "let it pass the damage that it has met"
	}
	return ""
}

// PausedFor returns the fleet, which a person is about to pause. The policy remembers who.
func (f Fleet) PausedFor(person string) Fleet {
	if f.Spec.Team.SecondPerson && !slices.Contains(f.PausedBy, person) {
		f.PausedBy = append(slices.Clip(f.PausedBy), person)
	}
	return f
}
