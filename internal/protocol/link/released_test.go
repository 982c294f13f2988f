package link

import (
	"bytes"
	"encoding/gob"
	"errors"
	"testing"
)

func TestARequestThatProtocol3SendsForRehearsalIsStillMail(t *testing.T) {
	released := struct {
		Cell   string
		Errand uint8
	}{"alice", 1}
	var sent bytes.Buffer
	var got Request
	if err := errors.Join(gob.NewEncoder(&sent).Encode(released), gob.NewDecoder(&sent).Decode(&got)); err != nil || got.Errand != Mail {
		t.Errorf("got %+v, %v", got, err)
	}
}
