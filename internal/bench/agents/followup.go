package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice"
)

const (
	// Of each followUpEvery remarks, one sends a letter and one sets a timer.
	followUpEvery = 8
	timerDelay    = time.Second
)

// letter asks a cell's peer for a receipt, or is that receipt.
type letter struct {
	// Seq is the note that is followed up.
	Seq int64
	// Number counts the letters to the peer from 1. It is zero in a receipt.
	Number int64
}

// followUp begins the work that follows a remark, if any does. The table owed lists the remark until that work has ended.
func followUp(ctx context.Context, seq int64) (err error) {
	switch seq % followUpEvery {
	case 0:
		err = sluice.SetTimer(ctx, strconv.FormatInt(seq, 10), time.Now().Add(timerDelay), nil)
	case followUpEvery / 2:
		err = askForReceipt(ctx, seq)
	default:
		return nil
	}
	return errors.Join(err, exec(ctx, `INSERT INTO owed (seq) VALUES (?)`, seq))
}

// peerOf pairs cells by the number at the end of their names: 0 with 1, 2 with 3, and so on.
func peerOf(cell string) string {
	prefix := strings.TrimRight(cell, "0123456789")
	n, _ := strconv.Atoi(cell[len(prefix):]) // A name without a number counts as 0.
	return prefix + strconv.Itoa(n^1)
}

func askForReceipt(ctx context.Context, seq int64) error {
	peer := peerOf(sluice.Cell(ctx))
	sent, err := number(ctx, `INSERT INTO peers (name, sent) VALUES (?, 1) ON CONFLICT DO UPDATE SET sent = sent + 1 RETURNING sent`, peer)
	if err != nil {
		return err
	}
	return send(ctx, peer, letter{Seq: seq, Number: sent})
}

func send(ctx context.Context, to string, l letter) error {
	payload, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return sluice.Mail(ctx, to, payload)
}

func onMail(ctx context.Context, from string, payload []byte) error {
	var l letter
	if err := json.Unmarshal(payload, &l); err != nil {
		return noteWrong(ctx, "a letter is damaged: %v", err)
	}
	if l.Number == 0 {
		return settle(ctx, l.Seq)
	}
	had, err := number(ctx, `INSERT INTO peers (name, had) VALUES (?, 1) ON CONFLICT DO UPDATE SET had = had + 1 RETURNING had`, from)
	if err != nil {
		return err
	} else if had != l.Number {
		return noteWrong(ctx, "letter %d came in place of letter %d", l.Number, had)
	}
	return send(ctx, from, letter{Seq: l.Seq})
}

func onTimer(ctx context.Context, name string, _ []byte) error {
	seq, _ := strconv.ParseInt(name, 10, 64) // No note has the number zero, so settle reports a damaged name.
	return settle(ctx, seq)
}

// settle ends a note's follow-up, which must happen once.
func settle(ctx context.Context, seq int64) error {
	_, err := number(ctx, `DELETE FROM owed WHERE seq = ? RETURNING seq`, seq)
	if errors.Is(err, sql.ErrNoRows) {
		return noteWrong(ctx, "note %d got a receipt or a timer that it was not owed", seq)
	}
	return err
}

// noteWrong saves a finding, which every later read of the cell reports.
func noteWrong(ctx context.Context, format string, args ...any) error {
	return exec(ctx, `UPDATE totals SET wrong = ? WHERE wrong = ''`, fmt.Sprintf(format, args...))
}

func checkSettled(ctx context.Context) error {
	owed, err := number(ctx, `SELECT count(*) FROM owed`)
	if err == nil && owed > 0 {
		return errUnsettled
	}
	return err
}
