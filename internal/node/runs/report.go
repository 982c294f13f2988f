package runs

import (
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/tasks"
)

// news says what a report is. Nodes of different releases exchange its numbers.
type news int

const (
	// These are parts of a leg's progress.
	stepEnded  news = iota + 1 // name, failed, data
	stepWrote                  // data
	looseWrote                 // data

	// A leg ends with one of these.
	returned // failed, and then data is the error's text
	sleeps   // name, millis
	waits    // name, millis, which is zero for no limit
	yields   // The cell has moved.
	diverged // data says how
)

// report is what a leg tells its cell.
type report struct {
	news   news
	name   string
	failed bool
	millis int64
	data   []byte
}

func (r report) encode() []byte {
	var failed int
	if r.failed {
		failed = 1
	}
	return codec.AppendBytes(codec.AppendInt(codec.AppendInt(codec.AppendBytes(codec.AppendInt(nil, int(r.news)), r.name), failed), r.millis), r.data)
}

func decodeReport(b []byte) (report, error) {
	from := codec.NewReader(b)
	r := report{news(from.Int()), string(from.Bytes()), from.Int() == 1, from.Int(), from.Bytes()}
	return r, from.Finish()
}

// runOf returns the run whose leg has that name, or the zero Run.
func runOf(c *kernel.Call, leg string) (rundb.Run, error) {
	r, err := rundb.Of(c.DB).ByNumber(tasks.KeptNumber(leg))
	// Safeguard: a run hears only its own leg.
	if r.Leg != leg {
		return rundb.Run{}, err
	}
	return r, err
}

// legJob runs f if the leg is still its run's. Otherwise nothing more is wanted of it.
func legJob(leg string, f func(*kernel.Call, rundb.Run) error) delivery.Job {
	return delivery.Job{Run: func(c *kernel.Call) (reply.Answer, error) {
		r, err := runOf(c, leg)
		if r.Number == 0 || err != nil {
			return reply.Answer{Status: http.StatusGone}, err
		}
		return reply.Answer{Status: http.StatusOK}, f(c, r)
	}}
}

// PartJob implements tasks.Keeper.
func (Keeper) PartJob(leg string, part maildb.Letter) delivery.Job {
	take := legJob(leg, func(c *kernel.Call, r rundb.Run) error {
		told, err := decodeReport(part.Payload)
		switch {
		case part.Seq <= r.Parts:
			return nil
		case part.Seq > r.Parts+1 || err != nil:
			return lose(c, r)
		}
		if r.Parts = part.Seq; told.news == stepEnded {
			return record(c, r, rundb.Item{Kind: rundb.Step, Name: told.name, Failed: told.failed, Data: told.data})
		}
		return write(c, r, told.data, told.news == stepWrote)
	})
	stillWanted := legJob(leg, func(*kernel.Call, rundb.Run) error { return nil })
	return delivery.Job{Run: func(c *kernel.Call) (reply.Answer, error) {
		if _, err := take.Run(c); err != nil {
			return reply.Answer{}, err
		}
		return stillWanted.Run(c) // The part may have taken the run past a limit.
	}}
}

// NewsJob implements tasks.Keeper.
func (Keeper) NewsJob(p delivery.Parcel) delivery.Job {
	return legJob(p.From, func(c *kernel.Call, r rundb.Run) error {
		if p.Result.State == taskdb.UnderWay {
			return nil
		}
		kernel.State[seen](c)
		told, err := decodeReport(p.Result.Data)
		if p.Result.State != taskdb.Succeeded || err != nil {
			return lose(c, r)
		}
		return endLeg(c, r, told)
	})
}

func endLeg(c *kernel.Call, r rundb.Run, told report) error {
	// A commit has its own node's release, so a restore could not tell that another had ended the run. This node's replay decides.
	if told.news == returned && tasks.NodeOf(r.Leg) != c.Name {
		told.news = yields
	}
	switch r.Leg = ""; told.news {
	case returned:
		if told.failed {
			c.Complain("a run failed", errors.New(string(told.data)), "run", r.ID)
			return end(c, r, rundb.Failed, string(told.data))
		}
		return end(c, r, rundb.Done, "")
	case sleeps:
		r.Wait = rundb.Wait{Kind: rundb.Sleep, Name: told.name, Until: min(now(c)+told.millis, rundb.Never)}
	case waits:
		r.Wait = rundb.Wait{Kind: rundb.WaitFor, Name: told.name, Until: rundb.Never}
		if told.millis > 0 {
			r.Wait.Until = min(now(c)+told.millis, rundb.Never)
		}
	case yields:
		if err := voidStep(c, &r); err != nil {
			return err
		}
		return dueIn(c, r, 0)
	case diverged:
		return stall(c, r, string(told.data))
	default:
		return lose(c, r)
	}
	return endWait(c, r)
}
