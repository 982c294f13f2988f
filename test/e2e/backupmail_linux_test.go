package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/backup"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

// backedUpBank is a cluster whose fleets run the payments app, and keep no history.
type backedUpBank struct {
	*testcluster.Cluster
	t               *testing.T
	program, folder string
}

func startBackedUpBank(t *testing.T) backedUpBank {
	t.Parallel()
	program := testcluster.Program(t, "./test/e2e/testdata/payments", "")
	return backedUpBank{testcluster.Start(t, rig.Options{Hosts: 2}), t, program, filepath.Join(t.TempDir(), "backups")}
}

func (b backedUpBank) serve(name string) {
	b.Apply("name: " + name + "\nnodes: 2\nhistory: 0s\nrollout: {watch: 0s}\n")
	b.Run("deploy", name, b.program, "--wait")
}

func (b backedUpBank) transfer(name string) (admin.Transfer, admin.Layout) {
	client := admin.NewClient(testkit.Must(cluster.ReadContext(b.Rig.Context)))
	layout := testkit.Must(admin.GetLayout.Call(b.Context(), client, admin.Ref{Fleet: name}))
	return client.Transfer(name, layout.ID), layout
}

// ids returns, in order, those of the payments that some cells have sent or got.
func (b backedUpBank) ids(name, side string, cells []string) (ids []string) {
	b.t.Helper()
	for _, cell := range cells {
		answer := b.Do(testcluster.Request{Fleet: name, Method: http.MethodGet, Path: "/" + cell + "/" + side})
		if answer.Status != http.StatusOK {
			b.t.Fatalf("%s answered %+v", cell, answer)
		}
		ids = append(ids, strings.Fields(answer.Body)...)
	}
	slices.Sort(ids)
	return ids
}

// wantEachGotOnce waits until at least so many payments have been sent and got, and returns them.
func (b backedUpBank) wantEachGotOnce(when, name string, cells []string, least int) (sent []string) {
	b.t.Helper()
	var got []string
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(300 * time.Millisecond) {
		got, sent = b.ids(name, "got", cells), b.ids(name, "sent", cells)
		if len(sent) >= least && slices.Equal(sent, got) && len(slices.Compact(slices.Clone(sent))) == len(sent) {
			return sent
		}
	}
	b.t.Fatalf("%s: %d payments were sent, and %d were got; want at least %d, each once", when, len(sent), len(got), least)
	return nil
}

func numbered(count int) (cells []string) {
	for i := range count {
		cells = append(cells, fmt.Sprint("c", i))
	}
	return cells
}

// halfTarget takes the ranges of half of the key space, as a command that is then interrupted would.
type halfTarget struct{ admin.Transfer }

func (h halfTarget) Write(ctx context.Context, span keyspace.Range, replace bool, fill func(io.Writer) error) error {
	if !keyspace.Root.Halves()[0].Contains(span.First()) {
		return nil
	}
	return h.Transfer.Write(ctx, span, replace, fill)
}

func (b backedUpBank) restoreHalf(name string) {
	archive, ctx := backup.Archive{Medium: backup.Folder(b.folder)}, b.Context()
	newest := testkit.Must(archive.Open(ctx, ""))
	transfer, layout := b.transfer(name)
	held := testkit.Must(transfer.BeginLoad(ctx, newest.ID(), false, newest.FixedTimes))
	b.Must(archive.Restore(ctx, newest, layout, halfTarget{held}, false, func(float64) {}))
}

func TestAnInterruptedRestoreKeepsToItsBackup(t *testing.T) {
	b := startBackedUpBank(t)
	b.serve("bank")
	b.serve("drill")
	b.Run("backup", "create", "bank", b.folder)
	first := testkit.Must(backup.Archive{Medium: backup.Folder(b.folder)}.Open(b.Context(), ""))
	b.restoreHalf("drill")
	b.Run("backup", "create", "bank", b.folder)
	if said := b.Run("backup", "restore", "drill", b.folder, "--replace"); !strings.Contains(said, "from backup "+first.ID()) {
		t.Errorf("the restore of %s ends with: %s", first.ID(), said)
	}
}

// Half of the timers pay another cell of the backup. The others pay one that does not exist yet.
func TestARestoredBackupsTimersPayOnce(t *testing.T) {
	b, payers := startBackedUpBank(t), numbered(300)
	all := append(slices.Clone(payers), "newcomer")
	b.serve("bank")
	due := time.Now().Add(8 * time.Second)
	for i, cell := range payers {
		to := []string{payers[(i+1)%len(payers)], "newcomer"}[i%2]
		b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: fmt.Sprintf("/%s/pay?to=%s&id=%s&at=%d", cell, to, cell, due.Unix())})
	}
	b.Run("backup", "create", "bank", b.folder)
	b.serve("drill")
	b.serve("interrupted")
	time.Sleep(time.Until(due))

	b.Run("backup", "restore", "drill", b.folder)
	b.wantEachGotOnce("restored into an empty fleet", "drill", all, len(payers))

	b.Run("cell", "delete", "drill", "newcomer", "--yes") // A restore leaves alone a cell that its backup lacks.
	b.Run("backup", "restore", "drill", b.folder, "--replace")
	b.wantEachGotOnce("restored with --replace", "drill", all, len(payers))

	b.restoreHalf("interrupted")
	b.Must(rig.KillAndWipe(b.Context(), testkit.Must(b.Rig.Nodes(b.Context(), "interrupted"))...))
	b.Run("deploy", "interrupted", b.program, "--wait")
	if status := b.Run("status", "interrupted"); !strings.Contains(status, "timers and mail wait") {
		t.Errorf("the status does not tell of the restore:\n%s", status)
	}
	for _, refused := range [][]string{{"backup", "create", "interrupted", t.TempDir()}, {"fleet", "restore", "interrupted", "--at", "1s", "--yes"}} {
		if _, err := b.Rig.Run(b.Context(), refused...); err == nil {
			t.Errorf("%v was allowed in the middle of a restore", refused)
		}
	}
	b.Run("backup", "restore", "interrupted", b.folder)
	b.wantEachGotOnce("restored after an interruption", "interrupted", all, len(payers))
}

func TestACancelledRestoreLetsMailGoOn(t *testing.T) {
	b, cells := startBackedUpBank(t), []string{"a", "b"}
	b.serve("bank")
	b.Run("backup", "create", "bank", b.folder)
	b.restoreHalf("bank")
	b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: "/a/pay?to=b&id=1"})
	time.Sleep(2 * time.Second)
	if got := b.ids("bank", "got", cells); len(got) > 0 {
		t.Errorf("%v arrived during a restore", got)
	}
	b.Run("backup", "cancel", "bank")
	b.wantEachGotOnce("after the restore was cancelled", "bank", cells, 1)
}

// A backup's pause of mail lapses when its command dies. A restore's does not.
func TestK4_16AnInterruptedRestoreHoldsMailUntilAnOperatorActs(t *testing.T) {
	b := startBackedUpBank(t)
	b.serve("bank")
	b.Run("backup", "create", "bank", b.folder)
	b.restoreHalf("bank")
	b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: "/a/pay?to=b&id=1"})
	time.Sleep(cellops.MailPauseLife + time.Second)
	got := b.ids("bank", "got", []string{"a", "b"})
	testkit.KnownIssue(t, len(got) == 0, "after the command has gone, %d letters of 1 have arrived", len(got))
}

func TestACancelledRestoreOverwritesNoLaterWrite(t *testing.T) {
	b, ctx := startBackedUpBank(t), t.Context()
	pay := func(id string) {
		b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: "/a/pay?to=b&id=" + id})
	}
	b.serve("bank")
	pay("1")
	b.wantEachGotOnce("before the backup", "bank", []string{"a", "b"}, 1)
	b.Run("backup", "create", "bank", b.folder)
	archive := backup.Archive{Medium: backup.Folder(b.folder)}
	newest := testkit.Must(archive.Open(ctx, ""))
	transfer, layout := b.transfer("bank")
	held := testkit.Must(transfer.BeginLoad(ctx, newest.ID(), true, newest.FixedTimes))
	b.Run("backup", "cancel", "bank")
	pay("2")
	if err := archive.Restore(ctx, newest, layout, held, true, func(float64) {}); !errors.Is(err, admin.ErrLoadOver) {
		t.Errorf("after its cancel, the restore ended with %v", err)
	}
	b.wantEachGotOnce("after the cancel", "bank", []string{"a", "b"}, 2)
}

func TestABackupThatDiesLeavesNoMailPaused(t *testing.T) {
	b, cells := startBackedUpBank(t), []string{"a", "b"}
	b.serve("bank")
	transfer, _ := b.transfer("bank")
	began := time.Now()
	b.Must(transfer.PauseMail(b.Context(), false))
	if paid := b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: "/a/pay?to=b&id=1"}); paid.Status != http.StatusOK {
		t.Errorf("while mail was paused, a request got %+v", paid)
	}
	b.wantEachGotOnce("after the pause", "bank", cells, 1)
	if took := time.Since(began); took < cellops.MailPauseLife {
		t.Errorf("the letter arrived after %v, during the pause", took)
	}
}

// trade has cells pay each other until stop is called. acknowledged returns the payments that have been so far.
func (b backedUpBank) trade(name string, cells []string) (acknowledged func() []string, stop func()) {
	var mu sync.Mutex
	var paid []string
	var serial atomic.Int64
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for range 6 {
		clients.Go(func() {
			for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
				id := fmt.Sprint("p", serial.Add(1))
				path := fmt.Sprintf("/%s/pay?to=%s&id=%s", cells[rand.IntN(len(cells))], cells[rand.IntN(len(cells))], id)
				if b.Do(testcluster.Request{Fleet: name, Method: http.MethodPost, Path: path}).Status == http.StatusOK {
					mu.Lock()
					paid = append(paid, id)
					mu.Unlock()
				}
			}
		})
	}
	acknowledged = func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(paid)
	}
	return acknowledged, func() {
		stopped.Store(true)
		clients.Wait()
	}
}

func TestABackupUnderConstantMailLosesAndRepeatsNone(t *testing.T) {
	b, cells := startBackedUpBank(t), numbered(100)
	b.serve("bank")
	b.serve("drill")
	type made struct {
		ID, MailWarning string
		MailPaused      time.Duration
	}
	acknowledged, stop := b.trade("bank", cells)
	defer stop()
	for _, trouble := range []struct {
		name  string
		cause func() error
	}{
		{"nothing", func() error { return nil }},
		{"a rollout", func() error { return b.Rig.Deploy(b.Context(), "bank", b.program) }},
		{"a lost node", func() error {
			time.Sleep(rand.N(500 * time.Millisecond))
			nodes, err := b.Rig.Nodes(b.Context(), "bank")
			return errors.Join(err, rig.KillAndWipe(b.Context(), nodes[:min(len(nodes), 1)]...))
		}},
	} {
		time.Sleep(time.Second)
		before, caused := acknowledged(), make(chan error, 1)
		go func() { caused <- trouble.cause() }()
		result, err := rig.JSON[made](b.Context(), b.Rig.CLI, "backup", "create", "bank", b.folder)
		b.Must(errors.Join(err, <-caused))
		t.Logf("with %s: %+v", trouble.name, result)
		if result.MailWarning != "" {
			t.Errorf("with %s: %s", trouble.name, result.MailWarning)
		}
		b.Run("backup", "restore", "drill", b.folder, "--replace")
		sent := b.wantEachGotOnce("backed up with "+trouble.name, "drill", cells, len(before))
		for _, id := range before {
			if _, found := slices.BinarySearch(sent, id); !found {
				t.Fatalf("with %s, the backup lacks payment %s, which was acknowledged before it began", trouble.name, id)
			}
		}
	}
}
