package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Cells are read at different moments, while they send each other mail. So the copies may have a letter that arrived and was
// not sent, or lack one that left its sender. Rounds of three surveys mend that, by reading some cells again:
//
//  1. A survey notes what each cell has received.
//  2. A second finds the cells whose mail differs from that of their copies, and those that are gone. Those are read again.
//  3. A third shows whether any cell has received a letter since the first.
//
// If none has, each copy has the mail that its cell had at some moment between the first survey and the third, when no letter
// arrived anywhere. So a letter in a recipient's copy was sent before that time, and the sender's copy has sent it. A letter
// that is no longer waiting in a sender's copy arrived before that time, and the recipient's copy has had it.
//
// A deleted cell has no copy that could show what it has had. So a round also fails while such a letter still waits in its sender.
//
// Under constant traffic no round would pass, so the last rounds pause deliveries. See journal/backup-cut.md.

const (
	// mostFreeRounds bounds the rounds before the pause. Each leaves less to read during it.
	mostFreeRounds = 4
	// mostPausedRounds bounds the rest. One fails only if a node has missed the pause, as a new one may.
	mostPausedRounds = 40
	// remnantLife is the least time for which a deleted cell shows its last receipts. A round that takes longer may miss a letter's arrival.
	remnantLife = 10 * time.Minute
	// pauseRepeat is how soon a new node hears of the pause.
	pauseRepeat = 250 * time.Millisecond
	// surveyedAtOnce is how many ranges one call asks about, and parallelSurveys how many calls go at once.
	surveyedAtOnce  = 128
	parallelSurveys = 8
)

// Why a backup may be no cut.
const (
	neverQuiet      = "mail did not come to rest although its delivery was paused: run the command again"
	restoresUnknown = "the record of restores is damaged, so it may also have part of a restore: mend what `sluice status` names, and run the command again"
)

// MailWarning says what a backup that is no cut lacks, or is empty.
func (b Backup) MailWarning() string {
	const lack = "mail that was on its way is not all in this backup, so a restore may lose or repeat letters"
	if b.Cut {
		return ""
	}
	return lack + "; " + cmp.Or(b.Uncut, "an earlier version of Sluice made it")
}

// CutFailed reports whether the backup is no cut although its fleet allows for one.
func (b Backup) CutFailed() bool { return b.Uncut == neverQuiet || b.Uncut == restoresUnknown }

// survey is what the cells of each range have sent and received. A newer one shares the ranges that have not changed.
type survey map[keyspace.Range]cellops.RangeMail

// cell returns the zero MailState for one that has no mail. The survey's ranges are at most so deep.
func (s survey) cell(name string, depth int) cellops.MailState {
	_, found, _ := keyspace.Lookup(s, keyspace.HashOf(name), depth)
	return found.Cells[name]
}

// receivedSince reports whether any cell has a receipt that it lacked in an earlier survey. One that is deleted may lose some.
func (s survey) receivedSince(earlier survey) bool {
	for span, now := range s {
		if earlier[span].Version == now.Version {
			continue
		}
		for name, state := range now.Cells {
			had := earlier.cell(name, span.Depth()).Receipts
			for _, receipt := range state.Receipts {
				if _, found := slices.BinarySearch(had, receipt); !found {
					return true
				}
			}
		}
	}
	return false
}

// wouldRepeat reports whether a deleted cell has had a letter that was waiting in an earlier survey.
func (s survey) wouldRepeat(earlier survey) bool {
	had := map[int64]int64{}
	for _, found := range s {
		for _, state := range found.Cells {
			maps.Copy(had, state.Had)
		}
	}
	for _, found := range earlier {
		for _, state := range found.Cells {
			for origin, first := range state.Waiting {
				if first <= had[origin] {
					return true
				}
			}
		}
	}
	return false
}

// outdated lists the cells of a range whose mail is not that of their copies.
func outdated(copies map[string]cellops.MailPrint, now cellops.RangeMail) (names []string) {
	for name, state := range now.Cells {
		if !state.Deleted && state.Print != copies[name] {
			names = append(names, name)
		}
	}
	for name := range copies {
		if state := now.Cells[name]; state.Deleted || state.Print == 0 {
			names = append(names, name)
		}
	}
	return names
}

// gone lists the copied cells of a range that no longer exist, or whose names may be other cells' by now.
// Each may have sent or had a letter first, of which nothing is left.
func gone(copies part, now cellops.RangeMail) []keyspace.Hash {
	return slices.DeleteFunc(slices.Clone(copies.cells), func(cell keyspace.Hash) bool {
		i, present := slices.BinarySearch(now.Present, cell)
		return present && (i >= len(now.Begun) || now.Begun[i] <= copies.stamped[cell])
	})
}

// forgetfulSenders returns the cells whose letters have arrived, but which have no record of sending any. Each has a number
// that changes with its letters. Such a cell may have sent one and been deleted since it was copied, which no print of its own shows.
func (s survey) forgetfulSenders() map[keyspace.Hash]uint64 {
	senders := map[keyspace.Hash]uint64{}
	for _, found := range s {
		for _, state := range found.Cells {
			for sender, letters := range state.Senders {
				senders[sender] += letters
			}
		}
	}
	for _, found := range s {
		for name, state := range found.Cells {
			if state.Sends {
				delete(senders, keyspace.HashOf(name))
			}
		}
	}
	return senders
}

// cutter makes a creator's copies a cut.
type cutter struct {
	*creator
	clock clock.Clock
	// latest is the last survey, which began at surveyed by clock.Wary.
	latest   survey
	surveyed time.Duration
	// paused says that the delivery of mail is.
	paused bool
	// forgetful has the forgetfulSenders as they were when they were last read.
	forgetful map[keyspace.Hash]uint64
}

// cut returns why the copies could not be made a cut, or nothing.
func (c *creator) cut(ctx context.Context) (lack string, _ error) {
	cutter := &cutter{creator: c, clock: clock.System()}
	return cutter.rounds(ctx)
}

func (c *cutter) rounds(ctx context.Context) (lack string, _ error) {
	if err := c.survey(ctx); err != nil {
		return "", err
	}
	for round, readBefore := 1, 0; round <= mostFreeRounds; round++ {
		quiet, read, err := c.round(ctx)
		if quiet || err != nil {
			return "", err
		}
		if round > 1 && read > readBefore/2 {
			break
		}
		readBefore = read
	}
	resume, err := c.pause(ctx)
	if err != nil {
		return "", err
	}
	defer resume()
	c.paused = true
	if err := c.survey(ctx); err != nil {
		return "", err
	}
	for range mostPausedRounds {
		if quiet, _, err := c.round(ctx); quiet || err != nil {
			return "", err
		}
	}
	return neverQuiet, nil
}

// round takes the latest survey for its first. It reports whether no letter arrived, and how many cells it read.
func (c *cutter) round(ctx context.Context) (quiet bool, read int, _ error) {
	first, began := c.latest, c.surveyed
	if err := c.survey(ctx); err != nil {
		return false, 0, err
	}
	second := c.latest
	read, err := c.readOutdated(ctx)
	if err != nil {
		return false, 0, err
	}
	if err := c.survey(ctx); err != nil {
		return false, 0, err
	}
	// Safeguard: no letter arrives while a backup looks for outdated copies.
	arrivedBefore := second.receivedSince(first)
	// Safeguard: no letter arrives while a backup reads cells again.
	arrivedAfter := c.latest.receivedSince(second)
	// Safeguard: no letter that a deleted cell has had waits in a backup.
	repeats := c.latest.wouldRepeat(second)
	unseen := !c.paused && c.clock.Wary()-began >= remnantLife
	return !arrivedBefore && !arrivedAfter && !repeats && !unseen, read, nil
}

func (c *cutter) readOutdated(ctx context.Context) (read int, _ error) {
	work := map[keyspace.Range]selection{}
	for span, part := range c.parts {
		names := slices.DeleteFunc(outdated(part.mail, c.latest[span]), func(name string) bool { return part.unread[name] != "" })
		if hashes := gone(part, c.latest[span]); len(names)+len(hashes) > 0 {
			work[span] = selection{names, hashes}
		}
	}
	forgetful := c.latest.forgetfulSenders()
	for sender, letters := range forgetful {
		span, part, found := keyspace.Lookup(c.parts, sender, keyspace.MaxDepth)
		// Safeguard: a backup reads again a sender that has forgotten its letters.
		if found && letters != c.forgetful[sender] && slices.Contains(part.cells, sender) {
			work[span] = selection{work[span].names, append(work[span].hashes, sender)}
		}
	}
	c.forgetful = forgetful
	ranges, ctx := errgroup.WithContext(ctx)
	ranges.SetLimit(parallel)
	for span, cells := range work {
		read += len(cells.names) + len(cells.hashes)
		ranges.Go(func() error { return c.copyAgain(ctx, span, cells) })
	}
	return read, ranges.Wait()
}

// survey asks about each of the creator's parts, and splits those that the fleet has split.
func (c *cutter) survey(ctx context.Context) error {
	next, began := survey{}, c.clock.Wary()
	for {
		var wanted []keyspace.Range
		for span := range c.parts {
			if _, done := next[span]; !done {
				wanted = append(wanted, span)
			}
		}
		if len(wanted) == 0 {
			c.latest, c.surveyed = next, began
			return nil
		}
		slices.Sort(wanted)
		split, err := c.ask(ctx, wanted, next)
		if err != nil {
			return err
		}
		for _, span := range split {
			if err := c.split(ctx, span); err != nil {
				return err
			}
		}
	}
}

// ask adds to into what it learns of some ranges, and returns those that have been split.
func (c *cutter) ask(ctx context.Context, wanted []keyspace.Range, into survey) (split []keyspace.Range, _ error) {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelSurveys)
	for spans := range slices.Chunk(wanted, surveyedAtOnce) {
		calls.Go(func() error {
			query := cellops.MailSurvey{}
			for _, span := range spans {
				query[span] = c.latest[span].Version
			}
			answer, err := c.fleet.SurveyMail(ctx, query)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(into, answer.Ranges)
			for span, found := range answer.Ranges {
				if found.Version == query[span] {
					into[span] = c.latest[span]
				}
			}
			split = append(split, answer.Split...)
			return err
		})
	}
	err := calls.Wait()
	return split, err
}

// pause stops the delivery of mail until resume is called, or until shortly after this process ends.
func (c *cutter) pause(ctx context.Context) (resume func(), _ error) {
	began := time.Now()
	if err := c.fleet.PauseMail(ctx, false); err != nil {
		return nil, err
	}
	stop := make(chan struct{})
	var repeating sync.WaitGroup
	repeating.Go(func() {
		for clock.Wait(ctx, clock.System(), pauseRepeat, stop) == nil && !isClosed(stop) {
			c.tellNodes(ctx, false)
		}
	})
	return func() {
		close(stop)
		repeating.Wait()
		c.tellNodes(context.WithoutCancel(ctx), true)
		c.MailPaused += time.Since(began)
	}, nil
}

// tellNodes may fail unseen. A pause that lapses makes a round fail, and one that is not ended lapses.
func (c *cutter) tellNodes(ctx context.Context, over bool) {
	ctx, cancel := context.WithTimeout(ctx, cellops.MailPauseLife/2)
	defer cancel()
	_ = c.fleet.PauseMail(ctx, over)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
