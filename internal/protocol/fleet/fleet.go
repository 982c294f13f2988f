package fleet

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/paths"
)

// Key is where a Fleet is stored.
func Key(name string) string { return cluster.FleetsPrefix + name }

// Fleet is all that is stored about a fleet. Wishes and progress share one
// compare-and-swap, so that a pause and the claim of a step cannot cross.
//
// Methods that return a Fleet leave their receiver, and all that it points to, unchanged.
type Fleet struct {
	// ID is never reused. It names the fleet's data prefix and credentials. It is
	// empty if there is no such fleet.
	ID string `json:"id,omitempty"`
	// Fork is set in a fork of the fleet's store, and is new in each. Losses counts the times that the store was taken as it is, though it may have lacked writes.
	Fork   string `json:"fork,omitempty"`
	Losses int    `json:"losses,omitempty"`
	// Name is NAME.PARENT for a preview, and Parent is set for nothing else.
	Name   string `json:"name"`
	Parent string `json:"parent,omitempty"`
	// ParentID is empty in a preview that was made before it was kept.
	ParentID string    `json:"parentId,omitempty"`
	Created  time.Time `json:"created,omitzero"`
	// Depth is that of the ranges that the fleet began with.
	Depth int `json:"depth,omitempty"`
	// FixedTimes has new cells store times in UTC at a fixed width. A fleet that version 0.3.0 made lacks it, and a preview has its parent's.
	FixedTimes bool `json:"fixedTimes,omitempty"`
	// Spec, in a preview, has a copy of its parent's Previews.
	Spec Spec `json:"spec,omitzero"`
	// Config is what the next release will run with.
	Config Config `json:"config,omitzero"`
	// LeaseReads says that the fleet file has turned Config.StrictReads off.
	LeaseReads bool `json:"leaseReads,omitempty"`
	// Releases is the recent history, oldest first. It has every release from the
	// last completed one on. The last is the one that the fleet should run.
	Releases []Release `json:"releases,omitempty"`
	// Paused stops the steps of a rollout, on an operator's order. Repair goes on.
	Paused bool `json:"paused,omitempty"`
	// PausedAt is the release that was the newest at the last such order.
	PausedAt int `json:"pausedAt,omitempty"`
	// PausedByAdmin says that only an admin may end the pause.
	PausedByAdmin bool `json:"pausedByAdmin,omitempty"`
	// PausedBy has the people who have given the pause, under TeamPolicy.SecondPerson.
	PausedBy []string `json:"pausedBy,omitempty"`
	// Freeze may have run out: see FrozenAt.
	Freeze    *Freeze    `json:"freeze,omitempty"`
	Approvals []Approval `json:"approvals,omitempty"`
	// DamageKnown is when an operator last resumed a rollout that waited for damage. What was met before holds no release.
	DamageKnown time.Time `json:"damageKnown,omitzero"`
	// Promoted counts the newest release's stops that an operator has let it leave.
	Promoted int `json:"promoted,omitempty"`
	// Holds has at most one for each group, in their order.
	Holds []Hold `json:"holds,omitempty"`
	// Queued is the deploy that waits for the rollout under way, if any.
	Queued *Queued `json:"queued,omitempty"`
	// Accepted has the differences that the newest release need not wait for, since they were accepted for its program.
	Accepted []Acceptance `json:"accepted,omitempty"`
	// Interrupted is the last trial that did not reach its end.
	Interrupted *Interrupted `json:"interrupted,omitempty"`
	// A preview's TTL runs from Renewed to Expires: see Expiry. A controller of 0.4.0 leaves Renewed out.
	Renewed time.Time `json:"renewed,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	// Deleted is final. The controller removes the fleet's processes, files and objects, and then its ID.
	Deleted bool `json:"deleted,omitempty"`
	// Resetting says that a deleted preview is to begin again, empty, once it has been removed. See reset.go.
	Resetting bool `json:"resetting,omitempty"`
	// ResetFrom is the ID that the preview had before its last reset.
	ResetFrom string `json:"resetFrom,omitempty"`
	// Seed is set in a preview that was created with one.
	Seed Seeding `json:"seed,omitzero"`
	// ForPreviews is given to each preview when it is deployed to.
	ForPreviews Shared `json:"forPreviews,omitzero"`
	// Tokens may manage this fleet's previews.
	Tokens []Token `json:"tokens,omitempty"`
	// Restore is the last that Sluice 0.2.0 began, of which only the number still counts. Later ones are in the record of Restores.
	Restore Restore `json:"restore,omitzero"`
	// LastRestore repeats Restores.Last. Cells remember their restores by ID, so none may be given again if that record is lost.
	LastRestore int    `json:"lastRestore,omitempty"`
	Purges      Purges `json:"purges,omitzero"`
	// Loading is set while a backup is being restored into the fleet.
	Loading *Load `json:"loading,omitempty"`
	// Loads counts those that have begun.
	Loads int `json:"loads,omitempty"`
	// Requeues is as in cellops.Notice.
	Requeues int `json:"requeues,omitempty"`
	// Migration is the latest job that has migrated idle cells.
	Migration *MigrationJob `json:"migration,omitempty"`
	// Spent has the marks of the latest requests to earlier previews of this name. It stays in the record when there is no preview.
	Spent   []string `json:"spent,omitempty"`
	Notices Notices  `json:"notices,omitzero"`
	// Receipts remembers the latest requests, so that a repeated one changes nothing.
	Receipts []Receipt `json:"receipts,omitempty"`
	Progress Progress  `json:"progress,omitzero"`
}

// Config is what a release runs with, besides its program. Changing it takes a new release.
type Config struct {
	Env     map[string]string `json:"env,omitempty"`
	Secrets map[string]Sealed `json:"secrets,omitempty"`
	Limits  Limits            `json:"limits"`
	// StrictReads has each read wait for a batch that its node sends to the store afterwards, in place of the read lease.
	// No pause of any clocks can then make a read stale. A fleet file has it on by default. It has a read take as long as a
	// write, and none is answered while the store is away. Turn it off only if no two machines can be suspended together, with
	// all their clocks. journal/strict-by-default.md has what it costs.
	StrictReads bool `json:"strictReads,omitempty"`
	// Routes come from the fleet file. Assets is the digest of the archive that the last deploy brought, if any.
	Routes paths.Table `json:"routes,omitempty"`
	Assets string      `json:"assets,omitempty"`
	// Shared, in a preview, is a copy of its parent's ForPreviews.
	Shared Shared `json:"shared,omitzero"`
}

func (c Config) sameSettings(other Config) bool {
	return c.Limits == other.Limits && c.StrictReads == other.StrictReads && maps.Equal(c.Env, other.Env) &&
		slices.Equal(c.Routes, other.Routes) && c.Assets == other.Assets
}

func (c Config) sameSecrets(other Config) bool {
	return maps.EqualFunc(c.Secrets, other.Secrets, slices.Equal) && c.Shared.same(other.Shared)
}

func (c Config) same(other Config) bool { return c.sameSettings(other) && c.sameSecrets(other) }

// Release is a program given to a fleet.
type Release struct {
	Number int `json:"number"`
	// Digest is the program's SHA-256, in hex.
	Digest  string    `json:"digest"`
	Config  Config    `json:"config"`
	Created time.Time `json:"created"`
	// Cause says, for people, what made the release.
	Cause string `json:"cause"`
	// By names who asked for it, unless the controller did.
	By string `json:"by,omitempty"`
	// Person is the Actor's.
	Person string `json:"person,omitempty"`
	Provenance
	// Upload is how long its program took to build and send, as its client said. Only its Trace uses it.
	Upload time.Duration `json:"upload,omitempty"`
	// RollbackTo is the release whose program and settings this one brings back, or zero.
	RollbackTo int `json:"rollbackTo,omitempty"`
	// OptionsOf is the release whose deploy gave the Options, if this one only changed its settings.
	OptionsOf int `json:"optionsOf,omitempty"`
	// Watched marks a rollback to something that has not passed every stop. It spreads as a deploy does.
	Watched bool `json:"watched,omitempty"`
	// EndsHold marks one that brings the newest program to groups that were held.
	EndsHold bool `json:"endsHold,omitempty"`
	// QueuedAs is the id of the request that queued it, if one did.
	QueuedAs string `json:"queuedAs,omitempty"`
	// PromotedGroups has those whose manual stages an operator has let it leave.
	PromotedGroups []string `json:"promotedGroups,omitempty"`
	// Resets has a preview emptied if the release's migrations disagree with those that cells may have applied.
	Resets bool `json:"resets,omitempty"`
	// Forced lets its migrations disagree with those that cells may have applied.
	Forced bool `json:"forced,omitempty"`
	// Accept has the routes on which it may differ from the old release.
	Accept Routes `json:"accept,omitempty"`
	// AcceptPaths has single paths at which it may.
	AcceptPaths Paths `json:"acceptPaths,omitempty"`
	// Reported is Order.Reported for a dry run's release. Those of a real one are in Fleet.Accepted.
	Reported []Acceptance `json:"-"`
	Options
}

// SkipsStops reports whether the release may spread with no watch and no stages. Only a
// rollback may, and only to a program and settings that have passed them all.
func (r Release) SkipsStops() bool { return r.RollbackTo != 0 && !r.Watched }

// SkipsStages reports whether the release has no stop but its canary.
func (r Release) SkipsStages() bool { return r.Urgent || r.EndsHold }

// Options are a deploy's wishes for its rollout.
type Options struct {
	ReplaceHosts      bool `json:"replaceHosts,omitempty"`
	RollbackOnFailure bool `json:"rollbackOnFailure,omitempty"`
	// Urgent skips the stages, and only reports differences.
	Urgent bool `json:"urgent,omitempty"`
}

// Token is a credential for one fleet's previews. Only its hash is kept.
type Token struct {
	Name    string    `json:"name"`
	Hash    string    `json:"hash"`
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
}

// NewID returns a Fleet.ID.
func NewID() string { return strings.ToLower(rand.Text()[:16]) }

// Exists reports whether there is such a fleet, even one that is being deleted.
func (f Fleet) Exists() bool { return f.ID != "" }

// Newest is the release that the fleet should run. Its Number is zero before the first deploy.
func (f Fleet) Newest() Release {
	if len(f.Releases) == 0 {
		return Release{}
	}
	return f.Releases[len(f.Releases)-1]
}

// RolloutEnded reports whether the newest release has every cell, and the old nodes are gone.
func (f Fleet) RolloutEnded() bool {
	return f.Progress.Rollout.Release == f.Newest().Number && !f.Progress.Rollout.Ended.IsZero()
}

// PausedAtNewest reports whether an operator has paused the newest release itself, or the unfinished rollout of its program.
func (f Fleet) PausedAtNewest() bool {
	newest := f.Newest().Number
	return f.Paused && cmp.Or(f.PausedAt, newest) >= f.Origin(newest)
}

// Release looks a release up by its number.
func (f Fleet) Release(number int) (Release, bool) {
	for _, release := range f.Releases {
		if release.Number == number {
			return release, true
		}
	}
	return Release{}, false
}

// lastCompleted returns the newest release, before the newest, that reached every cell.
func (f Fleet) lastCompleted() (Release, bool) {
	for _, release := range slices.Backward(f.Releases) {
		if release.Number < f.Newest().Number && f.Progress.Reached(release.Number) {
			return release, true
		}
	}
	return Release{}, false
}

// Credit returns f, in which the releases that have been added since before say who asked for them.
func (f Fleet) Credit(before Fleet, by, person string) Fleet {
	if f.Newest().Number > before.Newest().Number {
		f.Releases = slices.Clone(f.Releases)
		for i, r := range f.Releases {
			if r.Number > before.Newest().Number {
				f.Releases[i].By, f.Releases[i].Person = by, person
			}
		}
	}
	return f
}

// keptReleases bounds the history, because every step of a rollout rewrites the record.
const keptReleases = 25

// add appends the next release, which runs with f.Config.
func (f Fleet) add(release Release, now time.Time) Fleet {
	previous := f.Newest().Number
	release.Number, release.Config, release.Created = previous+1, f.Config, now
	release.Provenance = f.provenanceFor(release)
	if f.Paused {
		f.PausedAt = cmp.Or(f.PausedAt, previous)
	}
	f.Accepted = f.acceptedFor(release)
	f = f.withTrialFor(release)
	if rollout := f.Progress.Rollout; previous != 0 && rollout.Release == previous {
		f.Progress = f.Progress.After(previous, Replaced{rollout.Passed})
	} else if previous != 0 {
		f.Progress = f.Progress.After(previous, Replaced{})
	}
	f.Releases, f.Promoted = append(slices.Clone(f.Releases), release), 0

	if completed, ok := f.lastCompleted(); ok {
		oldest := min(completed.Number, release.Number-keptReleases+1)
		// Safeguard: a held release stays in the history.
		dropped := func(number int) bool { return number < oldest && !f.Progress.Keeps(number) }
		f.Releases = slices.DeleteFunc(f.Releases, func(r Release) bool { return dropped(r.Number) })
		f.Progress.States = slices.DeleteFunc(slices.Clone(f.Progress.States), func(s State) bool { return dropped(s.Release) })
	}
	return f
}

// InvalidError means that a request asked for something that makes no sense, and changed nothing.
type InvalidError string

func (e InvalidError) Error() string { return string(e) }

func invalid(format string, args ...any) error { return InvalidError(fmt.Sprintf(format, args...)) }
