//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/store"
)

func TestCellsResumeAfterAnOutageWithNoRestore(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	// Hosts would read packs for their warm copies, and the store does not tell who reads.
	load := serve(t, l, settings(3, noWatch)+"noWarmCopies: true\n", 300)
	deployIntoPacks(l, release(t, "v2")) // There are packs that could be restored.
	before := running(l)
	heal := l.TroubleStore(store.Faults{Outage: true})
	time.Sleep(sized(5*time.Second, time.Minute))
	heal()
	load.goOn()
	awaitStatus(t, l, atRest)
	if after, read := running(l), packBytesRead(l); !slices.Equal(before, after) || read > 0 {
		t.Errorf("the nodes went from %v to %v, and %d bytes were restored", before, after, read)
	}

	t.Log("the store is cut for 2 s, and meanwhile a node restarts on the same disk")
	heal = l.TroubleStore(store.Faults{Outage: true})
	time.Sleep(time.Second)
	l.Must(before[0].Kill(l.Context()))
	time.Sleep(time.Second)
	heal()
	load.goOn()
	load.verify()
}

// Leases, logs, packs, fleets, the leader's seat and the hosts' records all meet these.
func TestEveryKindOfWriteLosesItsReply(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	heal := l.TroubleStore(store.Faults{LostReplyRate: 0.25, LateWriteRate: 0.05, ConflictRate: 0.05, LateBy: time.Second})
	load := serve(t, l, settings(2, noWatch), 300)
	l.Run("deploy", notes, release(t, "v2"), "--wait", "--replace-hosts")
	leader, _ := l.Leader()
	for _, m := range []*testcluster.Machine{leader, l.Hosts[1]} {
		m.Crash()
		m.Start()
	}
	load.goOn()
	heal()
	load.verify()
}

func TestHostsWithOldCopiesBecomeOwners(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(3, noWatch), 300)
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	var putBack []func()
	for _, host := range l.Hosts {
		putBack = append(putBack, host.CopyDisk())
	}
	// The nodes that those disks know of write on: first to their logs, and then as others.
	for _, next := range [][]string{{"status", notes}, {"deploy", notes, release(t, "v2"), "--wait", "--replace-hosts"}} {
		load.goOn()
		l.Run(next...)
		for i, host := range l.Hosts {
			host.Crash()
			putBack[i]()
		}
		for _, host := range l.Hosts {
			host.Start()
		}
		load.goOn()
		awaitStatus(t, l, atRest)
	}
	load.verify()
}

// The node's memory is small, so that it keeps folding its log into packs and merging those. The budget keeps it restoring.
func TestRestoreWriteWipeAndRestoreAgain(t *testing.T) {
	const cells = 64
	l := startLab(t, testcluster.LabOptions{})
	// A replacement would link the packs that its host has warm copies of, and not restore them.
	load := serve(t, l, settings(1, "bytesPerSecond: 500kB")+"limits: {memory: 64MiB}\nnoWarmCopies: true\n", cells)
	packs := func() []bucket.Info {
		found, err := fleetData(l).List(l.Context(), "packs/", "")
		l.Must(err)
		return found
	}
	for range sized(2, 3) {
		// Merged packs are deleted 15 s later, which only the long run waits for.
		for began := time.Now(); time.Since(began) < sized(3*time.Second, 25*time.Second); time.Sleep(sized(100*time.Millisecond, time.Second)) {
			var writers sync.WaitGroup
			for cell := range uint32(cells) {
				writers.Go(func() { load.Write(t.Context(), cell, 10_000) })
			}
			writers.Wait()
		}
		logf(t, "the store has %d packs, and %d cells are restoring", len(packs()), awaitStatus(t, l, func(s fleet.Status) bool { return len(s.NodeList) > 0 }).NodeList[0].Restoring)
		l.Must(rig.KillAndWipe(l.Context(), running(l)...))
	}
	l.Apply(settings(1, noWatch) + "limits: {memory: 64MiB}\n")
	load.verify()
}

// fleetData reaches the notes fleet's objects.
func fleetData(l *testcluster.Lab) record.Store {
	description, err := admin.Describe.Call(l.Context(), l.Admin, admin.Ref{Fleet: notes})
	l.Must(err)
	return record.Store{Bucket: bucket.Within(l.Bucket, cluster.DataPrefix(description.ID)), Clock: clock.System()}
}

func packBytesRead(l *testcluster.Lab) int64 {
	stats, err := l.Meter.Stats(l.Context())
	l.Must(err)
	return stats.Sum(store.Series{Kind: store.Packs, Op: store.Get}).BytesOut
}

// While no node runs, one object goes missing or has a bit flipped. Its cell must refuse, and others answer, until it is put back.
func TestDamagedAndMissingObjects(t *testing.T) {
	shareTheMachine(t)
	cases := []string{"corrupt pack", "missing slot", "missing pack", "corrupt slot", "corrupt lease", "missing lease"}
	for _, name := range cases[:sized(2, len(cases))] {
		how, kind, _ := strings.Cut(name, " ")
		t.Run(name, func(t *testing.T) { damageAnObject(t, kind, how == "missing") })
	}
}

func damageAnObject(t *testing.T, kind string, missing bool) {
	const cells = 100
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), cells)
	deployIntoPacks(l, release(t, "v2"))
	load.goOn()
	load.stop()
	ctx, data := l.Context(), fleetData(l)
	owner := load.Read(ctx, 0).From.Node
	other := uint32(1)
	for load.Read(ctx, other).From.Node == owner {
		other++
	}
	hash := keyspace.HashOf(load.Name(0))
	held, err := lease.Find(ctx, data, keyspace.At(hash, keyspace.InitialDepth(2)), hash)
	l.Must(err)
	slots, err := data.List(ctx, "log/"+owner+"/", "")
	l.Must(err)
	// A lost slot can be noticed only if a later one is there.
	l.Must(load.Write(ctx, 0, 100).Err())
	for _, host := range l.Hosts {
		host.Crash()
		host.WipeDisk()
	}

	key := map[string]string{"pack": held.Value.Packs[0].Key(), "lease": lease.Key(held.Value.Range), "slot": slots[len(slots)-1].Key}[kind]
	object, err := data.Get(ctx, key)
	l.Must(err)
	if damaged := slices.Clone(object.Data); missing {
		err = data.Bucket.Delete(ctx, key)
	} else {
		damaged[len(damaged)-4] ^= 1
		_, err = data.Bucket.Put(ctx, key, damaged, bucket.Condition{})
	}
	l.Must(err)
	for _, host := range l.Hosts {
		host.Start()
	}

	answer := l.Do(testcluster.Request{Fleet: notes, Method: http.MethodGet, Path: fmt.Sprintf("/%s/notes", load.Name(0))})
	if answer.Status != http.StatusServiceUnavailable || answer.Header.Get("Sluice-Error") == "" {
		t.Errorf("without %s, its cell answers %+v", key, answer)
	}
	named := key[:strings.LastIndex(key, "/")]
	s := awaitStatus(t, l, func(s fleet.Status) bool {
		return strings.Contains(s.Reason, named) || kind == "pack" && s.Health == fleet.Degraded && names(s, key)
	})
	logf(t, "the client is told %q, and the operator %q and %q", answer.Header.Get("Sluice-Error"), s.Reason, s.Problems)
	if holdsSteps := strings.HasPrefix(s.Reason, plan.AllRangesHeld) && strings.Contains(s.Reason, named); holdsSteps == (kind == "pack") {
		t.Errorf("the damage holds back steps: %v", holdsSteps)
	}
	if answer := load.Write(ctx, other, 100); answer.Outcome != check.OK {
		t.Errorf("another node's cell suffers too: %v", answer.Err())
	}
	_, err = data.Bucket.Put(ctx, key, object.Data, bucket.Condition{})
	l.Must(err)
	l.Must(load.Touch(l.Context(), cellsAtOnce))
	load.verify()
}
