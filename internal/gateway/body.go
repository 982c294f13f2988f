package gateway

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// shortBodyBytes is how much of a body is paid for by its request's slot.
	shortBodyBytes = 16 << 10
	pieceBytes     = link.PieceBytes
	stallTime      = link.PieceTime
	// mostSavedTime is the longest that a reader who has been faster may take over one piece.
	mostSavedTime = 5 * time.Minute
	// crowdedStallTime replaces stallTime while the client holds memory that others wait for.
	crowdedStallTime = 5 * time.Second
)

var (
	errTooLarge = errors.New("the body is too large")
	errNoMemory = errors.New("the gateway has no memory left for this cell's long requests")
)

// bodyReader reads a whole body, which a retry needs, in memory that is granted as
// the bytes arrive: announcing a long body reserves nothing.
type bodyReader struct {
	limit int64
	// reserve is called before the body's memory grows past shortBodyBytes.
	reserve func(bytes int64) error
	// progress is called before each piece.
	progress func()
}

// read returns all of r, whose length is -1 if unknown.
func (b bodyReader) read(r io.Reader, length int64) ([]byte, error) {
	if length > b.limit {
		return nil, errTooLarge
	}
	// The spare byte leaves room for the read that finds the end.
	most, first := length+1, int64(shortBodyBytes)
	if length < 0 {
		most, first = b.limit+1, 512
	}
	body := make([]byte, 0, min(most, first))
	for nextPiece := 0; ; {
		if len(body) == cap(body) {
			size := min(most, 4*int64(len(body)))
			if size > shortBodyBytes {
				if err := b.reserve(size); err != nil {
					return nil, err
				}
			}
			body = append(make([]byte, 0, size), body...)
		}
		if len(body) >= nextPiece {
			b.progress()
			nextPiece = len(body) + pieceBytes
		}
		n, err := r.Read(body[len(body):cap(body)])
		switch body = body[:len(body)+n]; {
		case int64(len(body)) == most:
			return nil, errTooLarge
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, err
		}
	}
}

// paceOf is how long an answer's client has for each piece. In HTTP/2 a piece also waits for those of the connection's other answers.
func paceOf(r *http.Request, response *link.Response) time.Duration {
	if isStream(response) || r.ProtoMajor == 2 {
		return mostSavedTime
	}
	return stallTime
}

// writeBody gives up on a client that stalls. The server then closes its connection.
func writeBody(w http.ResponseWriter, body []byte) { writePieces(w, body, stallTime, func() {}) }

// writeAnswer is writeBody for a body that memory pays for. While others wait for that, it gives up sooner.
func writeAnswer(w http.ResponseWriter, r *http.Request, body []byte, pace time.Duration, memory *quota.Share) {
	if r.ProtoMajor == 2 && len(body) > shortBodyBytes {
		writeInTurns(w, connOf(r), body, memory)
		return
	} else if r.ProtoMajor == 2 {
		defer connOf(r).out.contend()()
	}
	var stall *stallWatch
	if memory.Held() > 0 {
		stall = watchStall(crowdedStallTime, memory.Wanted, func() { breakOff(w) })
	}
	defer stall.stop()
	writePieces(w, body, pace, stall.progress)
}

func breakOff(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // If this fails, so has the write.
}

// writeInTurns is writeAnswer over HTTP/2.
func writeInTurns(w http.ResponseWriter, conn *countedConn, body []byte, memory *quota.Share) {
	turn := conn.out.join()
	defer turn.leave()
	var cut *time.Timer
	crowded := watchStall(crowdedStallTime, func() bool { return memory.Wanted() && turn.isStalled(crowdedStallTime) }, func() {
		breakOff(w)
		// The write ends only once its stream's reset has been sent, which takes a client that reads.
		cut = time.AfterFunc(crowdedStallTime, func() { _ = conn.Close() }) // It may be closed already.
	})
	defer func() {
		if crowded.stop(); cut != nil {
			cut.Stop()
		}
	}()
	idle := watchStall(mostSavedTime, func() bool { return turn.isStalled(stallTime) }, func() { breakOff(w) })
	defer idle.stop()
	for piece := range slices.Chunk(body, pieceBytes) {
		if _, err := w.Write(piece); err != nil {
			return
		}
		turn.progress()
		crowded.progress()
		idle.progress()
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(mostSavedTime)) // If this fails, so does the end of the answer.
}

// writePieces lets a client keep the time that it has not needed for earlier pieces. TCP opens a full
// window again in steps of several pieces, so a client that reads steadily seems to take them in bursts.
func writePieces(w http.ResponseWriter, body []byte, pace time.Duration, progress func()) {
	var saved time.Duration
	for controller := http.NewResponseController(w); ; progress() {
		n, deadline := min(len(body), pieceBytes), time.Now().Add(min(saved+pace, mostSavedTime))
		_ = controller.SetWriteDeadline(deadline) // If this fails, so does the write.
		if _, err := w.Write(body[:n]); err != nil || n == len(body) {
			return
		}
		body, saved = body[n:], time.Until(deadline)
	}
}
