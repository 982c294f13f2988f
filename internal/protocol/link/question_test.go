package link

import (
	"context"
	"net/http"
	"testing"
)

func TestANodeOfProtocol4IsSentNoQuestion(t *testing.T) {
	_, addr := serve(t, func(context.Context, *Request) *Response { return &Response{Outcome: Answered, Status: http.StatusOK} })
	client := NewClient(credentials)
	for _, want := range []int{http.StatusOK, http.StatusNotImplemented} {
		if got := client.Do(t.Context(), addr, &Request{Errand: Question}, granted); got.Status != want {
			t.Errorf("got %+v, want %d", got, want)
		}
		client.link(addr).old = true
	}
}
