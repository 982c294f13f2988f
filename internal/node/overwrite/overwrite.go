package overwrite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/purgedb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/upkeep"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/purge"
)

// Writer replaces the contents of cells.
type Writer struct {
	// RestoreIsOver reports whether a restore is known to have ended. Until then a cell keeps its number.
	RestoreIsOver func(id int64) bool
	// Load, if set, returns the key of the backup's restore that is under way, or none. Until that ends, a cell knows that it has had its file.
	Load func() string
	// HasBeenInMove, if set, is cellmove.HasSign in the fleet's store.
	HasBeenInMove func(ctx context.Context, cell string) (bool, error)
	// HasConsumer says that the fleet has a feed.url. Without one, only a cell that has emitted tells the feed that it is overwritten.
	HasConsumer atomic.Bool
	// LeastEpoch is as in control.ReportOrder.
	LeastEpoch atomic.Int64
	// Shapes checks imported files that are ahead of the app.
	Shapes *Shapes
}

// UnlessEmpty is the objection to overwriting what a cell has, if it may not be replaced.
func UnlessEmpty(replace bool) func(empty bool) error {
	return func(empty bool) error {
		if !empty && !replace {
			return command.Refuse(http.StatusConflict, errors.New("the cell is not empty"))
		}
		return nil
	}
}

// Transact replaces all of a cell for an operator, unless objection has one. It does nothing to a cell that has
// been overwritten under the same key, unless that is empty, within reply.KeyLifetime or while that key's load lasts.
func (w *Writer) Transact(ctx context.Context, k *kernel.Live, class sched.Class, cell string, o Content, objection func(empty bool) error) error {
	run := func(c *kernel.Call) (struct{}, error) {
		if o.HasTakenEffect(c) {
			return struct{}{}, nil
		}
		switch fence, _ := c.Fence(); { // As in HasTakenEffect.
		case o.SparesMoved && fence.HasMoved():
			return struct{}{}, nil
		case o.Fence.Phase != "" && o.Fence.Same(fence) && !o.Repairs: // A backup has the cell as it is.
			return struct{}{}, nil
		case fence.Phase != "" && !o.Repairs:
			return struct{}{}, kernel.FencedError{Fence: fence}
		}
		c.SetsFence(o.Fence)
		if err := objection(kernel.IsEmpty(c.View.Info())); err != nil {
			return struct{}{}, err
		}
		if err := o.doubt(c); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, w.Apply(c, o, nil)
	}
	_, refusal, err := command.Operate(ctx, k, class, cell, false, run)
	if kernel.IsDamage(err) {
		_, refusal, err = command.Operate(ctx, k, class, cell, true, run)
	}
	// A key lets it go to the cell's next holder, as a read may.
	return command.ForOperator(refusal, err, o.Key == "")
}

// Content is the next content of a cell, and what makes it take effect once.
type Content struct {
	File *io.SectionReader
	Wake int64
	// Answers has the digests of those that the file holds, by name. Those of a file that Travels stay whatever their digests.
	Answers map[string]string
	// If Key is set, Receipt is recorded under it. MayRepeat is as in cellops.Statement.
	Key       string
	MayRepeat bool
	Receipt   []byte
	// Mark, unless zero, is that of an imported file. With Once, a cell that has had that file is left as it is.
	Mark cellops.Mark
	Once bool
	// OfLoad and Resumed are as in cellops.WriteTerms.
	OfLoad, Resumed bool
	// Restore, unless zero, is the number of the fleet's restore that this is part of.
	Restore int64
	// BackupAge and BackupCommit are as in cellops.Origin. The records of mail in a backup's file are right as they are, as those in a restore's are.
	// Any other file inherits what the cell has had.
	BackupAge    int64
	BackupCommit uint64
	// Waiting has the feed's entries that waited in the cell when its backup was made.
	Waiting []feed.Entry
	// Repairs says that the cell may have lost writes, and with them some of its records.
	Repairs bool
	// LostSince is as in cellops.Origin. Unrecorded, unless zero, says that the file has writes which the cell has no record of, up to that Unix second.
	LostSince, Unrecorded int64
	// Purges has the marks that the cell is to have, even if damage hides them.
	Purges []string
	// Fence is the one that the cell is to have. Travels says that this is a step of a move between fleets, which to the app is no restore or purge.
	Fence   cellmove.Fence
	Travels bool
	// Arrival is for a repair, and is that of the cell's last whole state. HasArrived says that the cell must have one, even if that state has none.
	Arrival    *uint64
	HasArrived bool
	// SparesMoved has Transact do nothing to a cell that has moved to another fleet, which it would refuse.
	SparesMoved bool
	// Purge, unless empty, is that of a deletion. answer, if set, is that of the request which deletes its own cell.
	Purge  purge.ID
	answer *answerdb.Answer
}

func (o Content) keyName() []byte {
	return []byte(reply.OverwritingPrefix + reply.Digest(nil, o.Key))
}

// HasTakenEffect reports whether an earlier attempt under the same key has.
func (o Content) HasTakenEffect(c *kernel.Call) bool {
	if o.Key == "" {
		return false
	}
	receipt, _ := c.Recall(o.keyName()) // A damaged cell has none. Any other failure ends the transaction.
	return receipt != nil || o.OfLoad && hasHadLoad(c, o.Key) || o.Once && hasMark(c, o.Mark)
}

// doubt refuses what may be a repeat, if damage hides whether it is one. The damage may pass, and what was written since would be lost.
func (o Content) doubt(c *kernel.Call) error {
	hidden := func(_ any, err error) bool { return (err != nil || isBlind(c)) && !kernel.IsEmpty(c.View.Info()) }
	switch {
	case o.MayRepeat && HasLostKeys(c):
		return ErrKeysLost
	case o.Once && hidden(answerdb.Of(c.DB).HasHadFile(o.Mark)):
		return ErrMayHaveHadFile
	case o.Once && hasMark(c, lostMarks):
		return errMarksLost
	case o.Resumed && hidden(c.Recall(loadName(o.Key))):
		return errMayBeInPlace
	}
	return nil
}

// lostMarks is the mark of a cell that damage has cost some of its others. No file has it.
var lostMarks = cellops.Mark{0: 'l', 1: 'o', 2: 's', 3: 't'}

var errMarksLost = command.Refuse(http.StatusConflict, errors.New(
	"damage has cost the cell its record of files, so it may have had this one: overwrite it with `sluice cell import --replace`"))

func hasMark(c *kernel.Call, mark cellops.Mark) bool {
	has, _ := answerdb.Of(c.DB).HasHadFile(mark) // As in HasTakenEffect.
	return has
}

func loadName(key string) []byte { return []byte(reply.OverwritingPrefix + "load " + key) }

func hasHadLoad(c *kernel.Call, key string) bool {
	mark, _ := c.Recall(loadName(key)) // As in HasTakenEffect.
	return mark != nil
}

// Apply has a transaction replace its cell. It commits only what differs from present, if that is set and has the cell's bytes.
// The records of the cell's recent requests stay, or a repeat would run one of them again. So does what it has had by mail.
func (w *Writer) Apply(c *kernel.Call, o Content, present io.ReaderAt) (err error) {
	if !o.Repairs { // A repair has the fence from the cell's sign.
		if err := w.checkHiddenFence(c); err != nil {
			return err
		}
	}
	file, wake, deletes := o.File, o.Wake, o.File.Size() == 0
	b, whole := w.inheritance(c, o, deletes)
	if !whole {
		b.Answers = append(b.Answers, fences(max(keysLast(c), keysLastAfter(c, o.Unrecorded)))...)
	} else if o.Unrecorded != 0 {
		b.Answers = append(b.Answers, fences(keysLastAfter(c, o.Unrecorded))...)
	}
	if o.BackupAge != 0 || o.Restore != 0 {
		b.Mail = maildb.Correspondence{}
	}
	if b.Fence = o.Fence; deletes && o.Fence.Phase != "" { // It refuses every repeat.
		b.Answers, b.Mail = nil, maildb.Correspondence{}
	}
	b.Restore, b.Arrival = cmp.Or(o.Restore, b.Restore), arrivalFor(c, o)
	if o.Mark != (cellops.Mark{}) {
		var unread error
		b.Marks, unread = answerdb.Of(c.DB).MarksToInherit() // As in HasTakenEffect.
		if b.Marks = append(b.Marks, o.Mark[:]); unread != nil || isBlind(c) {
			b.Marks = append(b.Marks, lostMarks[:])
		}
	} else if !deletes && (o.Repairs || !whole) {
		b.Marks = append(b.Marks, lostMarks[:])
	}
	b.Entries = w.entriesFor(c, o)
	if b.Restored = restoredTimer(c, o); b.Restored.Due != 0 {
		wake = b.Restored.Due
	}
	if o.Wake != 0 && !o.Travels { // A file that has runs has a timer.
		b.HoldRuns = "the cell was restored or imported"
	}
	if o.OfLoad {
		b.Load = loadName(o.Key)
	}
	if o.Key != "" {
		b.Answers = append(b.Answers, answerdb.Answer{ID: o.keyName(), Record: o.Receipt, Lifetime: reply.KeyLifetime})
	}
	if o.answer != nil {
		b.Answers = append(b.Answers, *o.answer)
	}
	if b.Purges = append(b.Purges, o.Purges...); o.Purge != "" {
		b.Purges = append(b.Purges, string(o.Purge))
	}
	if !deletes || !b.IsEmpty() {
		file, err = cellfile.WithInheritance(c.Context(), c.Pool, file, b, c.View.Now())
		if err != nil {
			return err
		}
		if len(b.Purges) > 0 {
			wake = purgedb.Due
		} else if len(b.Entries) > 0 {
			wake = feeddb.InheritedDue
		} else if deletes {
			wake = upkeep.SweepDue(c)
		} else if b.HoldRuns != "" {
			first, err := cellfile.FirstTimer(c.Context(), c.Pool, file, file.Size())
			if err != nil {
				return err
			}
			wake = min(wake, cmp.Or(first, wake))
		}
	}
	if deletes {
		noteOpenRuns(c, b.Mail)
	}
	wake = upkeep.WakeToCleanFile(c, file, wake)
	var change *engine.Change
	switch {
	case o.Purge != "":
		change, err = changeAfresh(file, wake)
	case present != nil && !deletes:
		change, err = changeFrom(io.NewSectionReader(present, 0, c.View.Info().Bytes), file, wake)
	default:
		change, err = changeTo(file, wake)
	}
	c.Replace(change)
	c.Overwrites, c.ByOperator = true, !IsDeleting(c)
	if o.BackupAge != 0 || o.Repairs {
		c.Origin = &cellops.Origin{
			Maker: cellops.ByOperator, Impact: cellops.Replaced, BackupAge: o.BackupAge, BackupCommit: o.BackupCommit, Repairs: o.Repairs, LostSince: o.LostSince,
		}
	}
	return err
}

// inheritance is what the cell's next content inherits. whole says that all of the cell's records of requests could be read.
func (w *Writer) inheritance(c *kernel.Call, next Content, deleted bool) (b cellfile.Inheritance, whole bool) {
	b = cellfile.Inheritance{Mail: correspondence(c, deleted), Purges: PurgesOf(c), ForFeed: feedNeeds(c)}
	b.Answers, whole = records(c, next)
	if number := LastRestore(c); !w.RestoreIsOver(number) {
		b.Restore = number
	}
	if w.Load != nil {
		if key := w.Load(); key != "" && hasHadLoad(c, key) {
			b.Load = loadName(key)
		}
	}
	return b, whole
}

// LastRestore returns the number that a cell keeps of its last restore, or zero.
func LastRestore(c *kernel.Call) int64 {
	number, _ := answerdb.Of(c.DB).LastRestore() // As in HasTakenEffect.
	return number
}

// BareKeys returns the records of a cell that does not exist which say only that a key was used, and whether that is all that lingers.
func (w *Writer) BareKeys(c *kernel.Call) (keys []answerdb.Answer, all bool) {
	b, _ := w.inheritance(c, Content{}, true)
	b.Answers = slices.DeleteFunc(b.Answers, func(a answerdb.Answer) bool {
		bare := reply.IsBare(a.Record) && !reply.IsAttemptName(a.ID) && !bytes.Equal(a.ID, reply.LostAttempts)
		if bare {
			keys = append(keys, a)
		}
		return bare
	})
	return keys, b.IsEmpty()
}

// ExpireRemnant removes what a cell that does not exist has recorded, or looks again later if that has not expired.
func (w *Writer) ExpireRemnant(c *kernel.Call) {
	change := new(engine.Change)
	timer, _ := timerdb.Of(c.DB).Next() // As in HasTakenEffect.
	// Safeguard: a fence never expires.
	if c.DB.BeganFenced() {
		change = c.WakeAt(timer.Due)
	} else if b, _ := w.inheritance(c, Content{}, true); !b.IsEmpty() {
		noteOpenRuns(c, b.Mail)
		change = c.WakeAt(upkeep.RemnantWake(c, timer.Due))
	}
	c.Replace(change)
}

// PurgesOf returns the purges that a cell is marked for.
func PurgesOf(c *kernel.Call) []string {
	ids, _ := purgedb.Of(c.DB).IDs() // As in HasTakenEffect.
	return ids
}
