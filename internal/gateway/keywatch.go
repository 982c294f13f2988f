package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/link"
)

// A cell keeps a key for a minute longer than is promised. The first look ends within that minute, as does an upload's last attempt that needs none.
// Later looks are for a repeat that overtakes the upload. No record can come and go between two, even if one between them has failed.
const firstLook, lookEvery = 20 * time.Second, 5 * time.Minute

var (
	lookPatience = courier.Patience{Hold: courier.HoldTime, Total: link.RetryWindow, Losses: courier.MaxLosses, Insist: true}
	errKeyUnseen = errors.New("the cell could not be asked whether this slow upload is a repeat")
)

// keyWatch fetches the records of a request's Idempotency-Key while its body comes, since they could end before it does.
type keyWatch struct {
	io.Reader
	look  func(known []byte) ([]byte, error)
	timer *time.Timer
	// ended is closed with the upload, and done once no more looks are made.
	ended, done chan struct{}
	records     []byte
	failure     atomic.Pointer[error]
}

// watchKey returns a reader of body, which fails once a record may have been missed. The caller must call end.
func watchKey(body io.Reader, known []byte, look func(known []byte) ([]byte, error)) *keyWatch {
	w := &keyWatch{Reader: body, records: known, look: look, ended: make(chan struct{}), done: make(chan struct{})}
	w.timer = time.AfterFunc(firstLook, w.run)
	return w
}

func (w *keyWatch) run() {
	defer close(w.done)
	for mayFail := false; ; {
		next := time.After(lookEvery)
		records, err := w.look(w.records)
		if err == nil {
			w.records = records
		} else if !mayFail {
			w.failure.Store(new(fmt.Errorf("%w: %w", errKeyUnseen, err)))
			return
		}
		mayFail = err == nil
		select {
		case <-w.ended:
			return
		case <-next:
		}
	}
}

func (w *keyWatch) Read(p []byte) (int, error) {
	if err := w.failure.Load(); err != nil {
		return 0, *err
	}
	return w.Reader.Read(p)
}

// end waits for a look that is under way, and returns what the request is to carry.
func (w *keyWatch) end() ([]byte, error) {
	if close(w.ended); !w.timer.Stop() {
		<-w.done
	}
	if err := w.failure.Load(); err != nil {
		return nil, *err
	}
	return w.records, nil
}

// readBody gives a request its body, and the records that its key has had meanwhile.
func (t *tenant) readBody(r *http.Request, request *link.Request, read func(io.Reader) ([]byte, error)) (err error) {
	key := r.Header.Get("Idempotency-Key")
	if key == "" {
		request.Body, err = read(r.Body)
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	watch := watchKey(r.Body, request.KeyRecords(), func(known []byte) ([]byte, error) { return t.lookUpKey(ctx, link.NewKeyLook(request.Cell, key, known)) })
	if request.Body, err = read(watch); err != nil {
		cancel()
	}
	records, unseen := watch.end()
	if request.CarryKeyRecords(records); err != nil {
		return err
	}
	return unseen
}

func (t *tenant) lookUpKey(ctx context.Context, look *link.Request) ([]byte, error) {
	tooLong := errors.New("its answer is too long")
	response := t.courier.Deliver(ctx, look, lookPatience, func(context.Context, int64) error { return tooLong })
	switch {
	case response.Outcome != link.Answered:
		return nil, errors.New(response.Reason)
	case response.Status != http.StatusOK:
		return nil, fmt.Errorf("its node answered %d", response.Status)
	case len(response.Body) > link.MaxKeyRecordBytes:
		return nil, tooLong
	}
	return response.Body, nil
}
