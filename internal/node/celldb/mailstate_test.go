package celldb

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestMailStatesShowAWaitingLetterThatADeletedCellHasHad(t *testing.T) {
	p := newPool(t)
	var sender, recipient cell
	var letter Postmark
	var inheritance Inheritance
	for _, step := range []struct {
		in *cell
		do func(*Session) error
	}{
		{&sender, func(s *Session) error { return s.Post("b", nil, 1, Era{}) }},
		{&sender, func(s *Session) error {
			waiting, _, err := s.Letters("b", LetterWeight)
			letter = waiting[0].Postmark
			return err
		}},
		{&recipient, func(s *Session) error { return s.Receive("a", letter, 0, time.Minute, Era{}) }},
		{&recipient, func(s *Session) (err error) {
			inheritance.Mail, err = s.Correspondence(0)
			return err
		}},
	} {
		if err := step.in.transact(p, step.do); err != nil {
			t.Fatal(err)
		}
	}
	remnant := testkit.Must(p.WithInheritance(t.Context(), io.NewSectionReader(bytes.NewReader(nil), 0, 0), inheritance, Moment{Commit: 9}))
	waiting := testkit.Must(p.MailState(t.Context(), bytes.NewReader(sender.file), int64(len(sender.file)))).Waiting
	had := testkit.Must(p.MailState(t.Context(), remnant, remnant.Size())).Had
	if want := map[int64]int64{letter.Origin: letter.Seq}; !maps.Equal(waiting, want) || !maps.Equal(had, want) {
		t.Errorf("%v waits and %v was had, want %v", waiting, had, want)
	}
}

func TestACellsNextContentKnowsAllOfItsSenders(t *testing.T) {
	const others = 100_000
	p, letter := newPool(t), Postmark{Origin: 1, Seq: 1}
	var recipient cell
	var inheritance Inheritance
	err := recipient.transact(p, func(s *Session) (err error) {
		err = errors.Join(s.Receive("first", letter, 0, time.Minute, Era{}), s.write(senders, func(c *conn) error {
			return c.run(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
				INSERT INTO _sluice_senders SELECT i, 1, 1, 60, 0 FROM n`, nil, int64(others))
		}))
		if err == nil {
			inheritance.Mail, err = s.Correspondence(0)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	remnant := testkit.Must(p.WithInheritance(t.Context(), io.NewSectionReader(bytes.NewReader(nil), 0, 0), inheritance, Moment{Commit: 9}))
	next := testkit.Must(p.Open(t.Context(), remnant, remnant.Size()))
	defer next.Close()
	if !testkit.Must(next.Has("first", letter)) {
		t.Error("the first sender's letter would be taken again")
	}
}
