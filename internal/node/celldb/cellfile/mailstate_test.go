package cellfile_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/celldb/celltest"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/testkit"
)

func TestMailStatesShowAWaitingLetterThatADeletedCellHasHad(t *testing.T) {
	p := celltest.NewPool(t)
	var sender, recipient celltest.Cell
	var letter maildb.Postmark
	var inheritance cellfile.Inheritance
	for _, step := range []struct {
		in *celltest.Cell
		do func(*celldb.Session) error
	}{
		{&sender, func(s *celldb.Session) error {
			_, err := maildb.OutboxOf(s).Post("b", nil, 1, maildb.Era{})
			return err
		}},
		{&sender, func(s *celldb.Session) error {
			waiting, _, err := maildb.OutboxOf(s).Letters("b", maildb.LetterWeight)
			letter = waiting[0].Postmark
			return err
		}},
		{&recipient, func(s *celldb.Session) error {
			return maildb.InboxOf(s).Receive("a", letter, 0, time.Minute, maildb.Era{})
		}},
		{&recipient, func(s *celldb.Session) (err error) {
			inheritance.Mail, err = maildb.InboxOf(s).Correspondence(0)
			return err
		}},
	} {
		if err := step.in.Transact(p, step.do); err != nil {
			t.Fatal(err)
		}
	}
	remnant := testkit.Must(cellfile.WithInheritance(t.Context(), p, io.NewSectionReader(bytes.NewReader(nil), 0, 0), inheritance, answerdb.Moment{Commit: 9}))
	waiting := testkit.Must(cellfile.MailState(t.Context(), p, bytes.NewReader(sender.File), int64(len(sender.File)))).Waiting
	had := testkit.Must(cellfile.MailState(t.Context(), p, remnant, remnant.Size())).Had
	if want := map[int64]int64{letter.Origin: letter.Seq}; !maps.Equal(waiting, want) || !maps.Equal(had, want) {
		t.Errorf("%v waits and %v was had, want %v", waiting, had, want)
	}
}

func TestACellsNextContentKnowsAllOfItsSenders(t *testing.T) {
	const others = 100_000
	p, letter := celltest.NewPool(t), maildb.Postmark{Origin: 1, Seq: 1}
	var recipient celltest.Cell
	var inheritance cellfile.Inheritance
	err := recipient.Transact(p, func(s *celldb.Session) (err error) {
		err = errors.Join(maildb.InboxOf(s).Receive("first", letter, 0, time.Minute, maildb.Era{}), s.Write(maildb.InboxTables, func(c celldb.SQL) error {
			return c.Run(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
				INSERT INTO _sluice_senders SELECT i, 1, 1, 60, 0 FROM n`, nil, int64(others))
		}))
		if err == nil {
			inheritance.Mail, err = maildb.InboxOf(s).Correspondence(0)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	remnant := testkit.Must(cellfile.WithInheritance(t.Context(), p, io.NewSectionReader(bytes.NewReader(nil), 0, 0), inheritance, answerdb.Moment{Commit: 9}))
	next := testkit.Must(p.Open(t.Context(), remnant, remnant.Size()))
	defer next.Close()
	if !testkit.Must(maildb.InboxOf(next).Has("first", letter)) {
		t.Error("the first sender's letter would be taken again")
	}
}
