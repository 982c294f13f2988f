package lane

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
)

// A ride is one connection, upgraded from HTTP. The node sends parcels, each after its
// length, and the relay answers each with the batch's number, a verdict and the batch's slot.
// If the relay has sent asksHeader, a parcel may be a question about a batch. It is answered with errWaiting or errUnheard, if at all.
const (
	joinPath   = "/lane/join"
	aheadPath  = "/lane/read-ahead"
	closePath  = "/lane/close"
	upgrade    = "sluice-lane"
	laneHeader = "Sluice-Lane"
	asksHeader = "Sluice-Lane-Asks"

	// question stands where a parcel has its Haste.
	question Haste = 100

	maxParcelBytes = MaxBatchBytes + 1024
	answerBytes    = 8 + 1 + 8
)

var (
	errUnknown = errors.New("the relay cannot say whether the batch is saved")
	errWaiting = errors.New("the batch waits for the store")
	errUnheard = fmt.Errorf("%w, which does not answer", errWaiting)
)

// verdicts are sent by their index. errUnknown stands for any other error.
var verdicts = []error{nil, ErrClosed, ErrFull, errUnknown, errUnheard, errWaiting}

// closeCall is a CloseOrder as it travels.
type closeCall struct {
	CloseOrder
	// WithQuiet asks for Closed.Quiet, which a relay of protocol 6 sends only then.
	WithQuiet bool `json:"withQuiet,omitempty"`
}

// answer is a relay's word on a batch. See Done.
type answer struct {
	number  uint64
	verdict error
	end     uint64
}

func (a answer) append(to []byte) []byte {
	verdict := slices.IndexFunc(verdicts, func(v error) bool { return errors.Is(a.verdict, v) })
	if verdict < 0 {
		verdict = slices.Index(verdicts, errUnknown)
	}
	to = append(binary.BigEndian.AppendUint64(to, a.number), byte(verdict))
	return binary.BigEndian.AppendUint64(to, a.end)
}

func readAnswer(in *bufio.Reader) (answer, error) {
	var data [answerBytes]byte
	_, err := io.ReadFull(in, data[:])
	verdict := errUnknown
	if int(data[8]) < len(verdicts) {
		verdict = verdicts[data[8]]
	}
	return answer{binary.BigEndian.Uint64(data[:]), verdict, binary.BigEndian.Uint64(data[9:])}, err
}

func (p Parcel) appendFrame(to []byte) []byte {
	start := len(to)
	to = codec.AppendInt(codec.AppendInt(p.append(append(to, 0, 0, 0, 0)), p.Trim), int(p.Haste))
	binary.BigEndian.PutUint32(to[start:], uint32(len(to)-start-4))
	return to
}

func readParcel(in *bufio.Reader) (Parcel, error) {
	var length [4]byte
	if _, err := io.ReadFull(in, length[:]); err != nil {
		return Parcel{}, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxParcelBytes {
		return Parcel{}, codec.ErrMalformed
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(in, frame); err != nil {
		return Parcel{}, err
	}
	r := codec.NewReader(frame)
	p := Parcel{Batch: readBatch(r), Trim: r.Uint(), Haste: Haste(r.Int())}
	return p, r.Finish()
}

// outbox writes to a connection for callers that must not block.
type outbox struct {
	filled clock.Bell
	mu     sync.Mutex
	data   []byte
}

func (o *outbox) add(extend func([]byte) []byte) {
	o.mu.Lock()
	o.data = extend(o.data)
	o.mu.Unlock()
	o.filled.Ring()
}

// drain closes conn when ctx ends or a write fails.
func (o *outbox) drain(ctx context.Context, conn io.WriteCloser) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var data []byte
	for err := error(nil); err == nil; _, err = conn.Write(data) {
		select {
		case <-o.filled:
		case <-ctx.Done():
			return
		}
		o.mu.Lock()
		data, o.data = o.data, data[:0]
		o.mu.Unlock()
	}
}
