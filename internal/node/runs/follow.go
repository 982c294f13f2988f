package runs

import (
	"cmp"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// A reader gets the output that it lacks in parts, since each is copied to the cell's outbox. A part weighs a share of the cell's room.
const (
	leastPart, mostPart = socketdb.LeastOutboxBytes / 2, 4 << 20
	partsInRoom         = 16
)

// closeAgain has a reader resume.
const closeAgain = 1013

// Follow implements sluice.FollowRun. open begins the request's stream.
func Follow(c *kernel.Call, id string, after int64, open func(*kernel.Call) (string, error)) (stream string, _ error) {
	r, err := rundb.Of(c.DB).Find(id)
	if err != nil || r.Number == 0 {
		return "", cmp.Or(err, app.ErrNoRun)
	}
	if stream, err = open(c); err != nil {
		return "", err
	}
	return stream, cmp.Or(forgetClosedLaggards(c), sendPart(c, r, stream, max(after, 0)))
}

// sendPart sends a reader what comes next after the chunk of a number. The reader is then a follower, or a laggard if it still lacks chunks.
func sendPart(c *kernel.Call, r rundb.Run, stream string, after int64) error {
	table := rundb.Of(c.DB)
	stands, err := table.LastUpTo(r, rundb.Output, after)
	if err != nil {
		return err
	}
	var part []socketdb.Message
	// Safeguard: a reader learns that chunks it has had are void.
	if stands != after {
		// Its earlier chunks may be those of another run, which a restore has undone.
		part, after = append(part, restartEvent(0)), 0
	}
	room := c.Limits.CellBytes - c.View.Info().Bytes
	chunks, more, err := table.ChunksAfter(r, after, min(max(room/partsInRoom, leastPart), mostPart))
	for _, chunk := range chunks {
		part, after = append(part, chunkEvent(chunk)), chunk.Seq
	}
	switch err := cmp.Or(err, send(c, stream, part...)); {
	case err != nil:
		return err
	case more:
		place := codec.AppendInt(codec.AppendBytes(codec.AppendBytes(nil, r.ID), r.Nonce), after)
		return cmp.Or(table.Append(rundb.Run{}, rundb.Laggards, rundb.Item{Name: stream, Data: place}), socketdb.Of(c.DB).SetDrain(stream, true))
	case r.State.Ended():
		return send(c, stream, farewell(r)...)
	}
	return cmp.Or(tellFollowers(c, r), table.Append(r, rundb.Followers, rundb.Item{Name: stream}))
}

// Refill sends the next part to a stream that has had all its messages, and reports whether that was a laggard.
func Refill(c *kernel.Call, stream string) (lagged bool, _ error) {
	table := rundb.Of(c.DB)
	found, err := table.FirstNamed(rundb.Run{}, rundb.Laggards, stream)
	if len(found) == 0 || err != nil {
		return false, err
	}
	place := codec.NewReader(found[0].Data)
	id, nonce, after := string(place.Bytes()), string(place.Bytes()), place.Int()
	r, err := table.Find(id)
	if err := cmp.Or(err, place.Finish(), table.Drop(rundb.Run{}, rundb.Laggards, found[0].Seq)); err != nil {
		return true, err
	}
	if r.Nonce != nonce {
		return true, send(c, stream, socketdb.Message{Close: closeAgain, Data: []byte("the run has been replaced or forgotten")})
	}
	return true, sendPart(c, r, stream, after)
}

func forgetClosedLaggards(c *kernel.Call) error {
	laggards, err := rundb.Of(c.DB).From(rundb.Run{}, rundb.Laggards, 0)
	for _, laggard := range laggards {
		if !socketdb.Of(c.DB).Has(laggard.Name) {
			err = cmp.Or(err, rundb.Of(c.DB).Drop(rundb.Run{}, rundb.Laggards, laggard.Seq))
		}
	}
	return err
}
