package fleet

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// This file has three people give random orders, while the controller's part is played at random too.
// What has been live, judged, paused or held is noted from those events, and never worked out from the record.

var people = []Actor{{"ada", true}, {"bob", true}, {"cy", false}}

// code is a program with its settings.
type code struct{ program, x, y string }

func codeOf(r Release) code { return code{r.Digest, r.Config.Env["X"], r.Config.Env["Y"]} }

type teamModel struct {
	t      *testing.T
	random *rand.Rand
	f      Fleet
	now    time.Time
	policy bool
	log    []string
	// seen counts the cases that the rules are about, so that none passes for lack of them.
	seen map[string]int

	// live last reached every cell, or is being brought back. finished has all that ever did.
	live     Release
	finished map[code]bool
	// bad has the releases that were judged bad, until their program has every cell again. deployers has who first deployed each program.
	bad       []Release
	deployers map[string]string
	// pausers have given the pause that stands, when pausedWork had deployed the newest program, which had yet to reach every cell.
	pausers, pausedWork []string
	// heldOn is the release of the group's cells while they are held.
	heldOn Release
}

// command is an order, with the parts of the record that it names.
type command struct {
	words  string
	names  []string
	asked  Shortcuts
	change func(Fleet) (Fleet, error)
	// check sees the outcome of one that was not refused.
	check func(before, after Fleet)
}

func oneOf[T any](m *teamModel, all ...T) T { return all[m.random.IntN(len(all))] }

func (m *teamModel) expect(holds bool, format string, args ...any) {
	m.t.Helper()
	if !holds {
		m.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(m.log[max(len(m.log)-25, 0):], "\n"))
	}
}

func (m *teamModel) file(stages string) File {
	return mustParse(m.t, fmt.Sprintf("name: notes\ngroups: {acme: [acme]}\npolicy: {secondPerson: %t}\nrollout: {stages: [%s]}", m.policy, stages))
}

// reconfigure has the rules of --on and --urgent. Set makes the order's change to the code that it is for.
func (m *teamModel) reconfigure(words string, o Order, set func(code) code, key string, change func(Fleet) (Fleet, error)) command {
	c := command{words: fmt.Sprintf("%s %+v", words, []any{o.On, o.Urgent, o.Force}), asked: Shortcuts{Urgent: o.Urgent, Force: o.Force}}
	c.change = func(f Fleet) (next Fleet, err error) {
		next, _, err = o.Reconfigure(f, m.now, change)
		return next, err
	}
	c.check = func(before, after Fleet) {
		was, is := before.Newest(), after.Newest()
		hasKey := func(r Release) bool {
			return key == "" || testkit.Must(vault.open(after.ID, "KEY", r.Config.Secrets["KEY"])) == key
		}
		m.expect(hasKey(is), "the newest release lacks the key")
		switch made := is.Number != was.Number; {
		case !made && o.On == OnLive:
			isLive := set(codeOf(m.live)) == codeOf(m.live) && hasKey(m.live)
			isComing := codeOf(is) == set(codeOf(m.live)) && (is.Urgent || !o.Urgent)
			m.expect(isLive || isComing, "no release was made, and the live one lacks the change")
		case o.On == OnLive:
			m.seen["a change on the live release"]++
			m.expect(codeOf(is) == set(codeOf(m.live)), "%v was made of %v", codeOf(is), codeOf(m.live))
			m.expect(key != "" || is.Config.sameSecrets(m.live.Config), "a secret that was still rolling out has come along")
		case made && o.On == "" && o.Urgent && !was.Urgent:
			m.expect(codeOf(is) == set(codeOf(m.live)), "%v is urgent, and %v is live", codeOf(is), codeOf(m.live))
		default:
			m.expect(codeOf(is) == set(codeOf(was)), "%v was made of %v", codeOf(is), codeOf(was))
		}
	}
	return c
}

func (m *teamModel) drawSettings(o Order) command {
	o.On, o.Urgent = oneOf(m, "", OnLive, OnLive, OnNewest), m.random.IntN(3) == 0
	value, same := oneOf(m, "1", "2", "3"), func(c code) code { return c }
	env := func(name string, set func(code) code) command {
		return m.reconfigure("env set "+name+"="+value, o, set, "", func(f Fleet) (Fleet, error) { return f.EditEnv(Edit{Set: map[string]string{name: value}}, m.now) })
	}
	switch m.random.IntN(4) {
	case 0:
		return env("X", func(c code) code { return code{c.program, value, c.y} })
	case 1:
		return env("Y", func(c code) code { return code{c.program, c.x, value} })
	case 2:
		return m.reconfigure("secret set KEY="+value, o, same, value, func(f Fleet) (Fleet, error) {
			return f.EditSecrets(Edit{Set: map[string]string{"KEY": value}}, vault, m.now)
		})
	}
	file := m.file(oneOf(m, "10, {percent: 50, manual: true}", "{percent: 50, manual: true}"))
	c := m.reconfigure("apply", o, same, "", func(f Fleet) (Fleet, error) { return f.Apply(file, "id", m.now) })
	c.check = func(before, after Fleet) {
		plain := testkit.Must(before.Apply(file, "id", m.now))
		m.expect(reflect.DeepEqual(after, plain), "a file with no settings did something else because of its flags")
	}
	c.names = []string{"spec", "progress", "promoted"}
	return c
}

func (m *teamModel) drawDeploy(o Order) command {
	program, queues := fmt.Sprint("p", m.random.IntN(6)), m.random.IntN(4) == 0
	options := Options{RollbackOnFailure: m.random.IntN(2) == 0, Urgent: m.random.IntN(6) == 0}
	return command{
		words: fmt.Sprintf("deploy %s %+v, force %t, queue %t", program, options, o.Force, queues), names: []string{"queued"},
		asked: Shortcuts{Program: program, Urgent: options.Urgent, Force: o.Force},
		change: func(f Fleet) (Fleet, error) {
			next, err := o.Release(f, func(f Fleet) (Fleet, error) { return f.Deploy(program, "", options, m.now), nil })
			if queues && err == nil {
				next = o.Queue(f, next, "request", at(m.now))
			}
			return next, err
		},
	}
}

func (m *teamModel) drawRollback(o Order) command {
	to := m.random.IntN(2) * (m.f.Newest().Number - m.random.IntN(min(m.f.Newest().Number, 5)))
	o.Secrets = m.random.IntN(5) == 0
	var plan RollbackPlan
	return command{
		words: fmt.Sprintf("rollback --to %d, secrets %t, force %t", to, o.Secrets, o.Force), asked: Shortcuts{Force: o.Force},
		change: func(f Fleet) (_ Fleet, err error) {
			if plan, err = o.PlanRollback(f, to); err != nil {
				return f, err
			}
			return f.ApplyRollback(plan, m.now), nil
		},
		check: func(before, after Fleet) {
			said := strings.Join(plan.Sentences(), " ")
			for words, happened := range map[string]bool{
				"queued deploy": before.Queued != nil && after.Queued == nil, "pause ends": before.Paused && !after.Paused, "hold on": len(before.Holds) > len(after.Holds),
			} {
				if m.expect(strings.Contains(said, words) == happened, "%q is wrong about %q", said, words); happened {
					m.seen["a rollback that says "+words]++
				}
			}
		},
	}
}

func (m *teamModel) draw(who Actor) command {
	o := Order{Seen: m.f.Seen(), Force: m.random.IntN(6) == 0, Join: true, ByAdmin: who.Admin}
	pause := []string{"paused", "pausedAt", "pausedBy", "pausedByAdmin"}
	switch m.random.IntN(20) {
	case 0, 1, 2, 3:
		return m.drawDeploy(o)
	case 4, 5, 6, 7, 8:
		return m.drawSettings(o)
	case 9, 10, 11, 12:
		return m.drawRollback(o)
	case 13:
		return command{words: "pause", names: pause, change: func(f Fleet) (Fleet, error) {
			f.PausedByAdmin = f.PausedByAdmin || who.Admin
			return o.Pause(f.PausedFor(who.Person))
		}}
	case 14, 15:
		if who.Admin || !m.f.PausedByAdmin { // The server sees to that.
			return command{words: fmt.Sprint("resume, force ", o.Force), names: append(pause, "progress"), change: o.Resume}
		}
	case 16:
		return command{words: "hold", names: []string{"holds"}, change: func(f Fleet) (Fleet, error) {
			return f.Hold(Hold{Group: "acme", Until: m.now.Add(time.Hour), Person: who.Person}, m.now)
		}}
	case 17:
		return command{words: "unhold", names: []string{"holds"}, change: func(f Fleet) (Fleet, error) { return f.Unhold("acme", at(m.now)) }}
	case 18:
		return command{words: "freeze", names: []string{"freeze"}, change: func(f Fleet) (Fleet, error) {
			return f.Frozen(Freeze{Reason: "sale", Since: m.now, Until: m.now.Add(10 * time.Minute)})
		}}
	}
	return command{words: "promote", names: []string{"promoted"}, change: o.Promote}
}

func (m *teamModel) parts(f Fleet) (parts map[string]json.RawMessage) {
	m.expect(json.Unmarshal(testkit.Must(json.Marshal(f)), &parts) == nil, "the record cannot be read")
	return parts
}

func (m *teamModel) order() {
	who, before := oneOf(m, people...), m.f
	c, was := m.draw(who), m.parts(before)
	after, err := c.change(before)
	if err == nil {
		err = before.Permit(after, who, c.asked, at(m.now))
	}
	m.log = append(m.log, fmt.Sprintf("%s: %s: release %d %v, %v", who.Person, c.words, after.Newest().Number, codeOf(after.Newest()), err))
	if m.expect(reflect.DeepEqual(m.parts(before), was), "the order has edited the record that it was given"); err != nil {
		return
	}
	if after.Newest().Number == before.Newest().Number {
		is := m.parts(after)
		for _, name := range c.names {
			delete(was, name)
			delete(is, name)
		}
		m.expect(reflect.DeepEqual(was, is), "with no release, more has changed than %v", c.names)
	}
	if c.check != nil {
		c.check(before, after)
	}
	m.checkPause(who, c, before, after)
	m.checkHold(who, c, before, after)
	m.checkRelease(who, before, after)
	m.take(after.Credit(before, who.Person, who.Person), who.Person)
}

func (m *teamModel) isBad(r Release) bool {
	return slices.ContainsFunc(m.bad, func(bad Release) bool { return bad.Digest == r.Digest && reflect.DeepEqual(bad.Config, r.Config) })
}

func (m *teamModel) isSound(r Release) bool {
	return r.RollbackTo != 0 && m.finished[codeOf(r)] && !m.isBad(r)
}

func (m *teamModel) checkPause(who Actor, c command, before, after Fleet) {
	newest := after.Newest()
	switch {
	case c.words == "pause":
		m.pausers = append(m.pausers, who.Person)
		if m.pausedWork = nil; !m.isFinished(newest.Digest) {
			m.pausedWork = []string{m.deployers[newest.Digest]}
		}
	case before.Paused && !after.Paused:
		own := !slices.ContainsFunc(m.pausers, func(person string) bool { return person != who.Person })
		m.expect(!m.policy || own || who.Admin && !slices.Contains(m.pausedWork, who.Person), "%s has ended the pause of %v", who.Person, m.pausers)
		m.expect(who.Admin || !before.PausedByAdmin, "a deployer has ended an admin's pause")
		m.expect(strings.HasPrefix(c.words, "resume") || m.isSound(newest), "%v has ended a pause", codeOf(newest))
		m.pausers = nil
	case after.Paused && !after.IsHeldByPause() && newest.Number != before.Newest().Number:
		m.seen["a rollback through a pause"]++
		m.expect(m.isSound(newest), "%v passes a pause", codeOf(newest))
	}
}

func (m *teamModel) isFinished(program string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.finished)), func(c code) bool { return c.program == program })
}

func (m *teamModel) checkHold(who Actor, c command, before, after Fleet) {
	switch newest := after.Newest(); {
	case len(after.Holds) >= len(before.Holds):
	case c.words == "unhold":
		m.expect(!m.policy || who.Admin || before.Holds[0].Person == who.Person, "%s has ended another's hold", who.Person)
	default:
		first := func(program string) int {
			return slices.IndexFunc(after.Releases, func(r Release) bool { return r.Digest == program })
		}
		m.expect(!m.policy && m.isSound(newest) && first(newest.Digest) <= first(m.heldOn.Digest), "%v has ended the hold on %v", codeOf(newest), codeOf(m.heldOn))
	}
}

func (m *teamModel) checkRelease(who Actor, before, after Fleet) {
	made := after.Newest()
	if made.Number == before.Newest().Number {
		return
	}
	if before.Freeze != nil && m.now.Before(before.Freeze.Until) {
		m.seen["a rollback in a freeze"]++
		m.expect(m.isSound(made), "%v passes a freeze", codeOf(made))
	}
	if m.policy && m.isBad(made) {
		m.seen["a bad release that a colleague makes again"]++
		alone := !slices.ContainsFunc(m.bad, func(bad Release) bool {
			return bad.Digest == made.Digest && (bad.Person != who.Person || bad.RollbackTo != 0 || bad.EndsHold)
		})
		m.expect(!alone, "%s has released their own bad %v again", who.Person, codeOf(made))
	}
}

// take notes a new record.
func (m *teamModel) take(f Fleet, person string) {
	for _, r := range f.Releases {
		if _, known := m.deployers[r.Digest]; !known {
			m.deployers[r.Digest] = person
		}
		if r.Number > m.f.Newest().Number && r.RollbackTo != 0 && !r.Watched {
			m.expect(m.isSound(r), "%v skips its stops", codeOf(r))
			m.live = r
		}
	}
	if m.f.Verdict(f.Newest()) != "" && f.Verdict(f.Newest()) == "" { // It was overruled.
		m.forgive(f.Newest())
	}
	if m.f = f; len(f.Holds) > 0 && m.heldOn.Number == 0 {
		m.heldOn, _ = f.Release(f.Progress.LastCompleted())
		m.f.Progress.Kept = []Kept{{"acme", m.heldOn.Number}}
	}
}

func (m *teamModel) forgive(r Release) {
	m.bad = slices.DeleteFunc(m.bad, func(bad Release) bool { return bad.Digest == r.Digest })
}

// judge gives a verdict on the newest release, or on the one that is on trial.
func (m *teamModel) judge(f Fleet) Fleet {
	newest, p := f.Newest(), f.Progress
	incumbent, _ := f.Release(p.LastCompleted())
	if p.State(incumbent.Number).Standing != OnTrial || m.random.IntN(2) == 0 && !p.Reached(newest.Number) {
		if !p.Reached(newest.Number) && !newest.EndsHold {
			m.bad = append(m.bad, newest)
		}
		if !p.Reached(newest.Number) {
			p = p.After(newest.Number, Judged{"errors"})
		}
		return f.WithProgress(p)
	}
	m.bad, f = append(m.bad, incumbent), f.WithProgress(f.FailIncumbent(p, "errors", 0))
	// Only catch-ups may have followed a deploy that is on trial and asked for a rollback.
	i := len(f.Releases) - 1
	for f.Releases[i].EndsHold {
		i--
	}
	if deploy := f.Releases[i]; deploy.RollbackOnFailure && p.State(deploy.Number).Standing == OnTrial && newest.EndsHold {
		m.seen["a verdict after a catch-up"]++
		_, owed := f.OwedRollback()
		m.expect(owed && f.Verdict(newest) != "", "release %d is not rolled back, or its catch-up goes on", deploy.Number)
	}
	return f
}

// play does one of the controller's deeds.
func (m *teamModel) play(deed string) {
	f, newest := m.f, m.f.Newest()
	if f.Progress.Rollout.Release != newest.Number {
		f.Progress.Rollout = Rollout{Release: newest.Number}
	}
	goesOn := f.Verdict(newest) == "" && !f.IsHeldByPause() && !f.Progress.Reached(newest.Number)
	switch {
	case deed == "stop" && goesOn:
		f.Progress.Rollout.Passed = min(f.Progress.Rollout.Passed+1, len(f.Stages()))
	case deed == "complete" && goesOn:
		baseline := Baseline{Release: f.Progress.LastCompleted()}
		if f.Progress = f.Progress.After(newest.Number, Completed{}); f.Progress.Baseline == nil {
			f.Progress.Baseline = &baseline
		}
		f.Progress.Rollout.Ended, m.live, m.finished[codeOf(newest)] = m.now, newest, true
		if m.forgive(newest); len(f.Holds) == 0 {
			f.Progress.Kept, m.heldOn = nil, Release{}
		}
	case deed == "judge" && f.Verdict(newest) == "":
		f = m.judge(f)
	case deed == "clear":
		f.Progress = f.Progress.EndTrial()
	case deed == "upkeep":
		f, _ = f.Upkeep(at(m.now), false)
	default:
		return
	}
	m.log = append(m.log, fmt.Sprintf("the controller: %s at release %d", deed, newest.Number))
	m.take(f, "")
}

func TestNoOrderPassesAGuardOrChangesWhatItDoesNotName(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &teamModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: monday, policy: seed%2 == 0, seen: seen, deployers: map[string]string{}}
			w := &week{t: t}
			w.do(w.Apply(m.file("10, {percent: 50, manual: true}"), "id", monday))
			w.do(w.EditSecrets(Edit{Set: map[string]string{"KEY": "0"}}, vault, monday))
			w.deploy("first")
			w.end()
			if seed%3 == 0 { // Chance seldom ends a hold while a release is on trial.
				w.do(w.Hold(Hold{Group: "acme", Until: monday.Add(time.Duration(2+seed%4) * time.Minute)}, monday))
				w.Progress.Kept, m.heldOn = []Kept{{"acme", 1}}, w.Newest()
			}
			m.f, m.live, m.finished = w.Fleet, w.Newest(), map[code]bool{codeOf(w.Newest()): true}
			if seed%6 == 0 {
				m.take(m.f.Deploy("second", "", Options{RollbackOnFailure: true}, monday), "")
				m.play("complete")
			}
			for step := 0; step < 120 && m.f.Newest().Number < keptReleases; step++ {
				if m.now = m.now.Add(time.Minute); m.random.IntN(2) == 0 {
					m.play(oneOf(m, "stop", "stop", "complete", "complete", "complete", "judge", "clear", "upkeep", "upkeep"))
				} else {
					m.order()
				}
			}
		})
	}
	if len(seen) < 8 && !t.Failed() {
		t.Errorf("the seeds have met only %v", seen)
	}
}
