package lane

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// inSlotSeven is a relay that has every batch in that slot.
type inSlotSeven struct{ Relay }

func (inSlotSeven) Join(context.Context) (Ride, error) {
	return Ride{Lane: "lane", Save: func(_ Parcel, done Done) { go done(8, nil) }}, nil
}

func TestAnAnswerNamesItsSlot(t *testing.T) {
	server := httptest.NewServer(Handler(inSlotSeven{}))
	defer server.Close()
	request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+joinPath, nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgrade}}
	response := testkit.Must(server.Client().Do(request))
	defer response.Body.Close()
	in := bufio.NewReader(response.Body)
	for number := range uint64(2) {
		testkit.Must(response.Body.(io.Writer).Write(Parcel{Batch: Batch{Node: "a", Number: number}}.appendFrame(nil)))
		if got, err := readAnswer(in); err != nil || got != (answer{number: number, end: 8}) {
			t.Errorf("the answer is %+v (%v)", got, err)
		}
	}
}
