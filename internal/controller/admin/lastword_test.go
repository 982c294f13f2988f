package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestACommandThatGivesUpOnATimeoutSaysWhatItWasLastTold(t *testing.T) {
	w := newWorld(t)
	w.client.Patience = time.Second
	next := tryAgain("the reason")
	err := w.client.do(t.Context(), func(context.Context, string) error {
		err := next
		next = context.DeadlineExceeded
		return err
	})
	if !strings.Contains(fmt.Sprint(err), "the reason") {
		t.Errorf("got %v", err)
	}
}
