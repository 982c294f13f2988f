package mail

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// A restore may have to deliver a letter again, and finds it in its sender's history. History merges a cell's commits within a
// second, so a delivered letter stays in its sender until a later second. It stays somewhat longer, so that a restore finds many
// letters in each state that it reads: for KeepFor, or until the letters weigh keepWeight. journal/mail-after-a-restore.md has the options.
const (
	KeepFor    = time.Minute
	keepWeight = 64 << 10
)

// Kept describes the delivered letters that a cell still has. It is the payload of the mail timer.
type Kept struct {
	Weight int64
	// until is when their removal begins, in Unix milliseconds.
	until int64
	// second is set once it has begun. The cell has those up to place at the start of that Unix second, and they go when it has come.
	second, place int64
}

// KeptOf takes a payload that it cannot read for that of a cell with no such letters. A node of an earlier version writes none.
func KeptOf(timer timerdb.Timer) Kept {
	r := codec.NewReader(timer.Payload)
	k := Kept{Weight: r.Int(), until: r.Int(), second: r.Int(), place: int64(r.Uint())}
	if r.Finish() != nil {
		return Kept{}
	}
	return k
}

func (k Kept) encode() []byte {
	if k.Weight == 0 {
		return nil
	}
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendInt(nil, k.Weight), k.until), k.second), uint64(k.place))
}

// Add counts letters of that weight, which have just been delivered.
func (k *Kept) Add(weight int64, now time.Time) {
	if k.Weight == 0 {
		k.until = now.Add(KeepFor).UnixMilli()
	}
	k.Weight += weight
	if k.Weight >= keepWeight {
		k.until = min(k.until, now.UnixMilli())
	}
}

// due is when there is next something to do, as a timer's time. It means nothing if there are no letters.
func (k Kept) due(c *kernel.Call) int64 {
	if k.second == 0 {
		return k.until
	}
	return c.Calendar.Unskipped(time.Unix(k.second, 0).Add(c.Calendar.Offset())).UnixMilli()
}

// tidy removes the letters whose time has come. It is given the timers' time.
func (k *Kept) tidy(c *kernel.Call, now time.Time) (err error) {
	if k.Weight == 0 {
		return nil
	}
	present := c.Calendar.Now().Unix()
	setByWrongClock := k.due(c) > now.Add(KeepFor+clock.Tolerance).UnixMilli()
	if setByWrongClock || k.second == 0 && now.UnixMilli() >= k.until {
		// Safeguard: a delivered letter outlasts its second.
		k.second = max(present, c.View.Stamped()+1)
		_, k.place, err = maildb.OutboxOf(c.DB).Kept()
		if err != nil {
			return err
		}
	}
	if k.second == 0 || present < k.second {
		return nil
	}
	c.View.StampNoEarlier(k.second)
	if all, err := maildb.OutboxOf(c.DB).Archive(k.place, k.second); !all || err != nil {
		return err
	}
	weight, _, err := maildb.OutboxOf(c.DB).Kept()
	*k = Kept{}
	k.Add(weight, now)
	return err
}
