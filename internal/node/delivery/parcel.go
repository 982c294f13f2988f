package delivery

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// MaxPayloadBytes is sluice.MaxPayloadBytes.
	MaxPayloadBytes = 1 << 20
	// A parcel's items weigh at most ParcelWeight. Each parcel waits for the store, so that bounds a pair's bytes a second.
	ParcelWeight   = 4 << 20
	MaxParcelBytes = ParcelWeight + MaxPayloadBytes + 4<<10
)

// CheckPayload refuses one that no parcel could carry. what names it in the error.
func CheckPayload(what string, payload []byte) error {
	if len(payload) > MaxPayloadBytes {
		return fmt.Errorf("%s of %d bytes is over the limit of %d", what, len(payload), MaxPayloadBytes)
	}
	return nil
}

// Parcel is what one cell or task sends to a cell in one request.
type Parcel struct {
	// From is a cell's name or a task's timer.
	From string
	// Items are letters, or the parts of a task's progress, which have no origin.
	Items []maildb.Letter
	// Result is a task's, once it has one.
	Result taskdb.Result
	// Stamped is the Unix second of the sender's last commit, or zero if it is not known. It travels in StampedHeader.
	Stamped int64
	// Hastened says that a new release has cut short the letters' wait after a failure. It travels in HastenedHeader.
	Hastened bool
	// Inherited says that another process has posted the letters, perhaps of another release. It travels in InheritedHeader.
	Inherited bool
}

// These travel beside the body.
const (
	StampedHeader  = "Sluice-Stamped"
	HastenedHeader = "Sluice-Hastened"
	// InheritedHeader has the name under which a node of 0.5.0 knows letters that do not count against their sender.
	InheritedHeader = "Sluice-Retried"
	// ReleaseHeader has the release of the node that sends the parcel.
	ReleaseHeader = "Sluice-Release"
)

func (p Parcel) header(release int) http.Header {
	h := http.Header{ReleaseHeader: {strconv.Itoa(release)}}
	if p.Stamped != 0 {
		h.Set(StampedHeader, strconv.FormatInt(p.Stamped, 10))
	}
	if p.Hastened {
		h.Set(HastenedHeader, "true")
	}
	if p.Inherited {
		h.Set(InheritedHeader, "true")
	}
	return h
}

// Blame says which release a parcel with that header is evidence on, at a node of some release. It returns zero for none.
// A later release's node may deliver a letter that an earlier release posted, so only those that it has posted itself count against the sender.
func Blame(h http.Header, receiver int) (release int) {
	sender, _ := strconv.Atoi(h.Get(ReleaseHeader))
	if h.Get(HastenedHeader) != "" || sender > receiver && h.Get(InheritedHeader) != "" {
		return 0
	}
	return max(sender, receiver)
}

func (p Parcel) encode() []byte {
	b := codec.AppendInt(codec.AppendBytes(nil, p.From), len(p.Items))
	for _, item := range p.Items {
		b = codec.AppendBytes(codec.AppendInt(codec.AppendInt(b, item.Origin), item.Seq), item.Payload)
	}
	return p.Result.AppendTo(b)
}

// SenderOf returns the From of an encoded parcel.
func SenderOf(body []byte) string { return string(codec.NewReader(body).Bytes()) }

// DecodeParcel reads the body of a request that has a Delivery.
func DecodeParcel(body []byte) (Parcel, error) {
	r := codec.NewReader(body)
	p := Parcel{From: string(r.Bytes())}
	for range r.Count() {
		p.Items = append(p.Items, maildb.Letter{Postmark: maildb.Postmark{Origin: r.Int(), Seq: r.Int()}, Payload: r.Bytes()})
	}
	p.Result = taskdb.ReadResult(r)
	return p, r.Finish()
}

// Receipt says what has become of a parcel.
type Receipt struct {
	// Taken counts the items that are saved in the cell, now or by an earlier attempt.
	Taken int
	// Status is 200, 410 if the cell knows no such task, 500 if the app failed on the next item, or zero if no holder answered.
	Status int
	// Reason says why the holder stopped short, unless it was for lack of time.
	Reason string
}

// Window is the time in which a parcel may begin to run.
type Window struct {
	clock clock.Clock
	ends  time.Duration
}

// OpenWindow returns one that begins now.
func (s *Sender) OpenWindow() Window {
	return Window{s.kernel.Clock, s.kernel.Clock.Wary() + link.RetryWindow}
}

// Left is negative once the window has passed.
func (w Window) Left() time.Duration { return w.ends - w.clock.Wary() }

// ErrorResult is that of a task which has failed.
func ErrorResult(err error) taskdb.Result {
	text := err.Error()
	return taskdb.Result{State: taskdb.Failed, Data: []byte(text[:min(len(text), MaxPayloadBytes)])}
}
