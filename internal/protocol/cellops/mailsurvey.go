package cellops

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths by which a backup finds a cut of its fleet's mail.
const (
	SurveyMailPath = "/backup/survey-mail"
	PauseMailPath  = "/backup/pause-mail"
)

// MailPrint is a digest of what a cell has sent, has waiting and has received. It changes at each of those for good,
// so a letter that came and went between two looks still shows. It is zero for a cell that has never had to do with mail.
type MailPrint uint64

// MailState is what a survey says of one cell.
type MailState struct {
	Print MailPrint `json:"p"`
	// Receipts has a digest of the last letter from each sender, in rising order. Each letter that arrives adds one that was not there.
	Receipts []uint64 `json:"r,omitempty"`
	// Senders has a number for each cell that it has had letters from, which changes with each of them.
	Senders map[keyspace.Hash]uint64 `json:"f,omitempty"`
	// Sends says that the cell has a record of letters that it has sent. That goes when it is deleted or imported.
	Sends bool `json:"s,omitempty"`
	// Deleted says that the cell is only a remnant, which remembers its last receipts for a while.
	Deleted bool `json:"d,omitempty"`
	// Waiting has the number of the first letter that waits in the cell, by the origin of its run.
	Waiting map[int64]int64 `json:"w,omitempty"`
	// Had has the number of the last letter that a Deleted cell has had, by the origin of its run.
	Had map[int64]int64 `json:"h,omitempty"`
}

// MailSurvey asks about some ranges. For each it has the Version of an earlier answer, or zero.
type MailSurvey map[keyspace.Range]Sum

// RangeMail is the answer about one range, at some moment of the call. All that it shows is saved.
type RangeMail struct {
	Version Sum `json:"version"`
	// Cells leaves out those with a zero Print, and those that are damaged. It is left out itself if the caller has this Version.
	Cells map[string]MailState `json:"cells,omitempty"`
	// Present has the hash of each cell that exists, with mail or without, in rising order. It is left out with Cells.
	Present []keyspace.Hash `json:"present,omitempty"`
	// Begun has for each of those a Unix second after which it has not been made again.
	Begun []int64 `json:"begun,omitempty"`
}

// MailPauseLife is how long a node keeps to a MailPause that is not repeated.
const MailPauseLife = 5 * time.Second

// MailPause has a node's cells refuse letters, which then wait in their senders. Requests and timers go on.
type MailPause struct {
	// Backup is random. The pauses of different backups end apart.
	Backup string `json:"backup"`
	// Over ends the pause at once.
	Over bool `json:"over,omitempty"`
}

// SurveyMail leaves out the ranges that the node cannot answer for at the moment.
func (n Node) SurveyMail(ctx context.Context, s MailSurvey) (map[keyspace.Range]RangeMail, error) {
	return rpc.Call[map[keyspace.Range]RangeMail](ctx, n.Client, n.Addr, SurveyMailPath, s)
}

// PauseMail begins, prolongs or ends a pause. A letter that is being taken may still arrive.
func (n Node) PauseMail(ctx context.Context, p MailPause) error {
	return rpc.Command(ctx, n.Client, n.Addr, PauseMailPath, p)
}
