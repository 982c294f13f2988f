package gateway

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestAKeyIsWatchedWithoutAGap(t *testing.T) {
	for name, c := range map[string]struct {
		upload time.Duration
		// looks has a letter for each that finds a record, and a dash for each that fails.
		looks, want string
		fails       bool
	}{
		"a quick upload":        {upload: firstLook - time.Second},
		"a look under way":      {upload: firstLook + time.Second, looks: "a", want: "a"},
		"a long upload":         {upload: 3 * lookEvery, looks: "abc", want: "abc"},
		"one later look fails":  {upload: 4 * lookEvery, looks: "a-b-", want: "ab"},
		"the first look fails":  {upload: 3 * lookEvery, looks: "-", fails: true},
		"two in a row are lost": {upload: 9 * lookEvery, looks: "a--", fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			left := c.looks
			watch := watchKey(strings.NewReader("body"), nil, func(known []byte) ([]byte, error) {
				time.Sleep(10 * time.Second)
				found := left[0]
				if left = left[1:]; found == '-' {
					return nil, io.EOF
				}
				return append(known, found), nil
			})
			time.Sleep(c.upload)
			_, readErr := io.ReadAll(watch)
			records, err := watch.end()
			if string(records) != c.want || left != "" || errors.Is(err, errKeyUnseen) != c.fails || errors.Is(readErr, errKeyUnseen) != c.fails {
				t.Errorf("%s: got %q, %v and %v, with the looks %q left", name, records, err, readErr, left)
			}
		})
	}
}

func TestASlowUploadCarriesWhatItsLookFound(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w, looked := started(t), make(chan struct{})
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		if r.Errand == link.KeyLook {
			defer close(looked)
			return couriertest.Answer("the records of " + r.Header.Get("Idempotency-Key") + " in " + r.Cell)
		}
		return couriertest.Answer(string(r.Body) + " with " + string(r.KeyRecords()))
	})
	body, sender := io.Pipe()
	go func() {
		_, _ = io.WriteString(sender, "half")
		<-looked
		_, _ = io.WriteString(sender, " and half")
		sender.Close()
	}()
	r := w.request("notes", "/a", "")
	r.Body, r.ContentLength, r.Header["Idempotency-Key"] = body, -1, []string{"k"}
	w.expect(w.do(r), 200, "half and half with the records of k in a")
}
