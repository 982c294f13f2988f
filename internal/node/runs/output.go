package runs

import (
	"cmp"
	"fmt"
	"strconv"

	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/sse"
)

const closeNormal = 1000

func event(id, kind, data string) socketdb.Message {
	return socketdb.Message{Binary: true, Data: sse.Event(id, kind, data)}
}

func chunkEvent(chunk rundb.Item) socketdb.Message {
	return event(strconv.FormatInt(chunk.Seq, 10), "", string(chunk.Data))
}

// restartEvent has a reader drop the chunks above last.
func restartEvent(last int64) socketdb.Message {
	id := strconv.FormatInt(last, 10)
	return event(id, "restart", id)
}

// farewell is the end of the stream of a run that has ended.
func farewell(r rundb.Run) []socketdb.Message {
	closing := socketdb.Message{Close: closeNormal}
	if r.State == rundb.Done {
		return []socketdb.Message{closing}
	}
	return []socketdb.Message{event("", string(r.State), r.Reason), closing}
}

func send(c *kernel.Call, stream string, messages ...socketdb.Message) error {
	for _, m := range messages {
		m.Socket = stream
		if err := socketdb.OutboxOf(c.DB).Send(m); err != nil {
			return err
		}
	}
	return nil
}

// tellFollowers also forgets those whose streams have ended.
func tellFollowers(c *kernel.Call, r rundb.Run, messages ...socketdb.Message) error {
	followers, err := rundb.Of(c.DB).From(r, rundb.Followers, 0)
	for _, follower := range followers {
		if socketdb.Of(c.DB).Has(follower.Name) {
			err = cmp.Or(err, send(c, follower.Name, messages...))
		} else {
			err = cmp.Or(err, rundb.Of(c.DB).Drop(r, rundb.Followers, follower.Seq))
		}
	}
	return err
}

// write adds a chunk, and saves the run.
func write(c *kernel.Call, r rundb.Run, data []byte, inStep bool) error {
	if r.OutputBytes += rundb.ChunkWeight + int64(len(data)); r.OutputBytes > MaxOutputBytes {
		return end(c, r, rundb.Failed, fmt.Sprintf("the run's output is over the limit of %d MiB", MaxOutputBytes>>20))
	}
	r.LastChunk++
	if !inStep {
		r.FirmChunk, r.Loose = r.LastChunk, r.Loose+1
	}
	chunk := rundb.Item{Seq: r.LastChunk, Data: data}
	return cmp.Or(rundb.Of(c.DB).Put(r, rundb.Output, chunk), tellFollowers(c, r, chunkEvent(chunk)), rundb.Of(c.DB).Save(r))
}

// voidStep takes back the output of a step that is to run again. The caller saves the run.
func voidStep(c *kernel.Call, r *rundb.Run) error {
	if r.FirmChunk == r.LastChunk {
		return nil
	}
	if err := rundb.Of(c.DB).DropUnfirm(r); err != nil {
		return err
	}
	stands, err := rundb.Of(c.DB).LastUpTo(*r, rundb.Output, r.LastChunk)
	return cmp.Or(err, tellFollowers(c, *r, restartEvent(stands)))
}
