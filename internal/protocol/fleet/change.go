package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ConflictError means that a request does not fit the fleet's present state, and changed nothing.
type ConflictError string

func (e ConflictError) Error() string { return string(e) }

func conflict(format string, args ...any) error { return ConflictError(fmt.Sprintf(format, args...)) }

// mostGrowth is how far a new fleet's ranges provide for it to grow. They split if it grows further, but never merge, and
// a node that has tens of thousands cannot move them in time.
const mostGrowth = 16

// Apply makes the fleet what the file says. If there is none, it creates one with the given id.
func (f Fleet) Apply(file File, id string, now time.Time) (Fleet, error) {
	if key, problem := file.problem(); problem != "" {
		return f, invalid("%s: %s", key, problem)
	}
	if !f.Exists() {
		f = Fleet{ID: id, Name: file.Name, Created: now, FixedTimes: true, Depth: keyspace.InitialDepth(min(file.Nodes.Max, mostGrowth*file.Nodes.Min))}
	}
	if err := f.checkHolds(file.Spec); err != nil {
		return f, err
	}
	f = f.withSpec(file.Spec)
	config := f.Config
	config.Limits, config.StrictReads, config.Routes = file.Limits, f.strictReadsBy(file), file.Routes
	f.LeaseReads = !file.StrictReads
	if file.Env != nil {
		config.Env = file.Env
	}
	return f.reconfigure(config, "fleet file", now)
}

// strictReadsBy returns the setting that applying a file leaves.
func (f Fleet) strictReadsBy(file File) bool {
	if file.ReadsUnsaid && !f.LeaseReads && len(f.Releases) > 0 {
		return f.Config.StrictReads
	}
	return file.StrictReads
}

// reconfigure releases the newest program again if config differs from what it runs with. If that is still
// being rolled out or judged, the wishes of its deploy go on.
func (f Fleet) reconfigure(config Config, cause string, now time.Time) (Fleet, error) {
	if err := config.check(); err != nil {
		return f, err
	}
	same := config.same(f.Config)
	f.Config = config
	if same || len(f.Releases) == 0 {
		return f, nil
	}
	newest := f.withoutCatchUps(f.Newest())
	next := Release{Digest: newest.Digest, Cause: cause}
	if f.Progress.State(newest.Number).Standing != Settled {
		next.Options, next.OptionsOf = newest.Options, cmp.Or(newest.OptionsOf, newest.Number)
	}
	// Haste and whole routes were granted to the deploy, and not to this change. Fleet.Accepted has the differences that were found.
	next.Urgent = false
	return f.add(next, now), nil
}

// Deploy makes the next release. Any pause holds that too.
func (f Fleet) Deploy(digest, cause string, options Options, now time.Time) Fleet {
	f.Queued = nil
	return f.addProgram(Release{Digest: digest, Cause: cause, Options: options}, now)
}

// addProgram is add for a deploy. It reads as the fleet file says, whatever an earlier version or a rollback has left.
func (f Fleet) addProgram(release Release, now time.Time) Fleet {
	f.Config.StrictReads = !f.LeaseReads
	return f.add(release, now)
}

// Edit is a change to a fleet's settings or secrets.
type Edit struct {
	Set   map[string]string `json:"set,omitempty"`
	Unset []string          `json:"unset,omitempty"`
}

// withoutRepeats leaves out the names that an earlier edit has removed. One that no release has had stays, to be refused as a mistake.
func withoutRepeats[V any](e Edit, f Fleet, values func(Config) map[string]V) Edit {
	e.Unset = slices.DeleteFunc(slices.Clone(e.Unset), func(name string) bool {
		_, set := values(f.Config)[name]
		return !set && slices.ContainsFunc(f.Releases, func(r Release) bool {
			_, had := values(r.Config)[name]
			return had
		})
	})
	return e
}

func edited[V any](old map[string]V, e Edit, encode func(name, value string) V) (map[string]V, error) {
	next := make(map[string]V, len(old)+len(e.Set))
	maps.Copy(next, old)
	for _, name := range e.Unset {
		if _, ok := old[name]; !ok {
			return nil, invalid("%s is not set", name)
		}
		delete(next, name)
	}
	for name, value := range e.Set {
		if problem := envProblem(name, value); problem != "" {
			return nil, invalid("%q: %s", name, problem)
		}
		next[name] = encode(name, value)
	}
	return next, nil
}

// EditEnv changes settings, which makes a release if the fleet has a program.
func (f Fleet) EditEnv(e Edit, now time.Time) (_ Fleet, err error) {
	config := f.Config
	e = withoutRepeats(e, f, func(c Config) map[string]string { return c.Env })
	if config.Env, err = edited(config.Env, e, verbatim); err != nil {
		return f, err
	}
	return f.reconfigure(config, "settings changed", now)
}

// EditSecrets is EditEnv for secrets.
func (f Fleet) EditSecrets(e Edit, v Vault, now time.Time) (_ Fleet, err error) {
	config := f.Config
	e = withoutRepeats(e, f, func(c Config) map[string]Sealed { return c.Secrets })
	if config.Secrets, err = edited(config.Secrets, e, func(name, value string) Sealed { return f.seal(v, name, value) }); err != nil {
		return f, err
	}
	return f.reconfigure(config, "secrets changed", now)
}

// seal reuses the sealed form of a value that the secret has or had. Configs are compared by those, so a value that is set
// again must not pass for a new one: it would make a release, and escape a verdict on itself.
func (f Fleet) seal(v Vault, name, value string) Sealed {
	earlier := []Sealed{f.Config.Secrets[name]}
	for _, r := range slices.Backward(f.Releases) {
		earlier = append(earlier, r.Config.Secrets[name])
	}
	for _, sealed := range earlier {
		if opened, err := v.open(f.ID, name, sealed); err == nil && opened == value {
			return sealed
		}
	}
	return v.Seal(f.ID, name, value)
}

// CarriesSettings reports whether the newest release brings settings, secrets or limits that some cells did not have before it.
func (f Fleet) CarriesSettings() bool {
	completed, _ := f.lastCompleted()
	return slices.ContainsFunc(f.Releases, func(r Release) bool { return r.Number >= completed.Number && !r.Config.same(f.Config) })
}

// Resume ends a pause. It overrules a verdict only if forced, since that lets a bad release spread.
func (f Fleet) Resume(force bool) (Fleet, error) {
	if verdict := f.Progress.Verdict(f.Newest().Number); verdict != "" {
		if advice := f.Advice(); advice != "" && !force {
			return f, conflict("release %d was judged bad (%s). %s To go on all the same, resume with --force", f.Newest().Number, verdict, advice)
		} else if !force {
			return f, conflict("release %d was judged bad (%s): roll back, deploy a fix, or resume with --force", f.Newest().Number, verdict)
		}
		f = f.pardon(Overruled{})
	}
	return f.Unpaused(), nil
}
