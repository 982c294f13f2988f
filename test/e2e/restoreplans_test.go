package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// notebook is a fleet of the notes app, as its users and its operator see it.
type notebook struct {
	*testcluster.Cluster
	t *testing.T
}

func openNotebook(t *testing.T) notebook {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(2)
	return notebook{c, t}
}

func (n notebook) write(text string, cells ...string) {
	n.t.Helper()
	for _, cell := range cells {
		wantAnswer(n.t, n.Cluster, post("/"+cell+"/notes", text, nil), http.StatusCreated, "")
	}
}

// expect takes a cell's notes as words.
func (n notebook) expect(want string, cells ...string) {
	n.t.Helper()
	for _, cell := range cells {
		var page struct{ Notes []struct{ Text string } }
		n.Must(json.Unmarshal([]byte(n.Do(get("/"+cell+"/notes")).Body), &page))
		var texts []string
		for _, note := range page.Notes {
			texts = append(texts, note.Text)
		}
		if got := strings.Join(texts, " "); got != want {
			n.t.Fatalf("%s has %q, want %q", cell, got, want)
		}
	}
}

func (n notebook) deploy(version string) {
	n.Run("deploy", fleet, testcluster.Notes(n.t, version), "--wait")
}

func (n notebook) restore(flags ...string) string {
	n.t.Helper()
	return n.Run(slices.Concat([]string{"fleet", "restore", fleet, "--yes", "--wait"}, flags)...)
}

// printedCommand returns the arguments of the restore that an output names last.
func (n notebook) printedCommand(output string) []string {
	n.t.Helper()
	found := regexp.MustCompile(`(?m)sluice ((?:fleet|cell) restore .*)$`).FindAllStringSubmatch(output, -1)
	if found == nil {
		n.t.Fatalf("no command in %q", output)
	}
	return strings.Fields(found[len(found)-1][1])
}

func (n notebook) runPrinted(output string) string {
	n.t.Helper()
	return n.Run(append(n.printedCommand(output), "--yes", "--wait")...)
}

func (n notebook) mustSay(output string, phrases ...string) {
	n.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(output, phrase) {
			n.t.Fatalf("got %q, want %q in it", output, phrase)
		}
	}
}

// nextSecond returns a time after all writes so far, and before all that follow.
func nextSecond() string {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return next.UTC().Format(time.RFC3339)
}

func TestThePrintedUndoTakesOnlyTheRestoresCells(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "harmed", "other")
	n.deploy("v2")
	n.write("bad", "harmed")
	n.Run("rollback", fleet, "--wait")
	restored := n.restore("--before-release", "2")
	n.expect("good", "harmed")
	nextSecond()
	n.write("later", "other", "new")

	undone := n.runPrinted(restored)
	n.expect("good bad", "harmed")
	n.expect("good later", "other")
	n.expect("later", "new")

	n.write("kept", "harmed", "other")
	n.mustSay(n.runPrinted(restored), "nothing was changed")
	n.expect("good bad kept", "harmed")

	n.runPrinted(undone)
	n.expect("good", "harmed")
	n.expect("good later kept", "other")
}

func TestARetriedRestoreChangesNothing(t *testing.T) {
	for name, point := range map[string]func(notebook) []string{
		"before a release that was rolled back": func(n notebook) []string {
			n.deploy("v2")
			n.write("bad", "urgent", "harmed")
			n.Run("rollback", fleet, "--wait")
			return []string{"--before-release", "2"}
		},
		"before a release that still serves": func(n notebook) []string {
			n.deploy("v2")
			n.write("bad", "urgent", "harmed")
			return []string{"--before-release", "2"}
		},
		"to a time": func(n notebook) []string {
			at := nextSecond()
			n.write("bad", "urgent", "harmed")
			return []string{"--at", at}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := openNotebook(t)
			n.write("good", "urgent", "harmed", "spared")
			flags := point(n)
			first := slices.Concat([]string{"cell", "restore", fleet, "urgent"}, flags)
			n.Run(first...)
			n.write("since", "urgent")
			n.mustSay(n.Run(first...), "nothing was changed")
			if name == "to a time" { // The urgent cell's later write is one since that time.
				wantRefusal(t, n.Cluster, "--resume 1", slices.Concat([]string{"fleet", "restore", fleet, "--yes"}, flags)...)
				n.expect("good bad", "harmed")
				n.restore(append(flags, "--resume", "1")...)
			} else {
				n.restore(flags...)
			}
			n.expect("good", "harmed", "spared")
			if !strings.Contains(name, "still serves") { // Or else its write to the urgent cell is one of those to undo.
				n.expect("good since", "urgent")
			}
			n.write("later", "harmed", "spared", "new")
			n.mustSay(n.restore(append(flags, "--json")...), `"repeated": true`, `"id": 2`)
			n.expect("good later", "harmed", "spared")
			n.expect("later", "new")
		})
	}
}

func TestARetriedRestoreToSomeTimeAgoKeepsItsTime(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "harmed", "spared")
	const ago = 20 * time.Second
	time.Sleep(ago + time.Second)
	n.write("bad", "harmed")
	n.restore("--at", ago.String())
	n.write("later", "harmed", "spared")
	nextSecond()
	n.mustSay(n.restore("--at", ago.String()), "nothing was changed", "--again")
	n.expect("good later", "harmed", "spared")
	n.restore("--at", ago.String(), "--again")
	n.expect("good", "spared")
}

func TestTheRestoreThatARollbackPrintsDoesWhatItSaid(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "a", "b", "c")
	n.deploy("v2")
	n.write("bad", "a")
	n.Run("env", "set", fleet, "COLOUR=red", "--wait")
	n.write("bad", "b")
	n.Run("rollback", fleet, "--wait")
	n.write("bad", "c")
	said := n.Run("rollback", fleet, "--to", "1", "--wait")
	n.mustSay(said, "wrote to 3 cells")
	n.mustSay(n.Run("fleet", "restore", fleet, "--before-release", "2", "--dry-run", "--json"), `"cells": 3`)
	n.mustSay(n.Run(append(n.printedCommand(said), "--list")...), "\na\nb\nc")
	n.mustSay(n.runPrinted(said), "restored 3 cells")
	n.expect("good", "a", "b", "c")
}

func TestARestoreIsListedAndNarrowed(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "chosen", "unchosen", "busy", "deleted", "migrated", "idle")
	n.Run("deploy", fleet, testcluster.Program(t, "./examples/notes", rig.Notes{Version: "v2", Migration: "CREATE TABLE tags (name TEXT)"}.LinkerFlags()), "--wait")
	n.write("bad", "chosen", "unchosen", "busy", "deleted")
	n.expect("good", "migrated")
	n.Run("rollback", fleet, "--wait")
	n.write("later", "busy")
	n.Run("cell", "delete", fleet, "deleted", "--yes")

	plan := []string{"fleet", "restore", fleet, "--before-release", "2"}
	listed := n.Run(append(plan, "--list")...)
	n.mustSay(listed, "\nbusy\tloses-later-writes\nchosen\n# deleted\tstays-deleted\n# migrated\tschema-only\nunchosen")
	var listing struct {
		Cells, LoseLaterWrites, MigratedOnly, StayDeleted int
		List                                              []struct{ Cell, Action string }
		Letters                                           []struct{}
	}
	n.Must(json.Unmarshal([]byte(n.Run(append(plan, "--list", "--json")...)), &listing))
	if got := fmt.Sprint(listing); got != "{3 1 1 1 [{busy restore} {chosen restore} {deleted leave} {migrated leave} {unchosen restore}] []}" {
		t.Fatalf("as JSON, the list is %s", got)
	}

	file := filepath.Join(t.TempDir(), "cells.txt")
	save := func(text string) {
		n.Must(os.WriteFile(file, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
	}
	save("chosen\nidle\nchosem\n")
	wantRefusal(t, n.Cluster, `has no cell named "chosem"; nothing was changed`, append(plan, "--cells-from", file, "--yes")...)
	n.expect("good bad", "chosen")

	save(strings.Replace(listed, "\nunchosen", "\n", 1))
	n.mustSay(n.restore("--before-release", "2", "--cells-from", file, "--skip-later-writes"), "restored 1 cell ")
	n.expect("good", "chosen")
	n.expect("good bad", "unchosen")
	n.expect("good bad later", "busy")

	n.mustSay(n.restore("--before-release", "2", "--include-migrated"), "restored 3 cells")
	n.expect("good", "chosen", "unchosen", "busy", "migrated")
	n.expect("", "deleted")
	n.mustSay(n.Run("fleet", "restores", fleet, "2"), "\nbusy\tloses-later-writes\n# chosen\talready-undone\n# deleted\tstays-deleted\nmigrated\nunchosen")
	n.mustSay(n.restore("--before-release", "2", "--include-deleted"), "restored 1 cell ")
	n.expect("good", "deleted")

	// What is saved of these restores does not outlast a purge.
	n.Run("cell", "delete", fleet, "unchosen", "--purge", "--yes")
	testcluster.Await(n.Cluster, func() (string, error) { return n.Run("fleet", "restores", fleet, "2"), nil }, func(listed string) bool {
		return !strings.Contains(listed, "unchosen")
	})
}

// A node is frozen with the restore's orders under way, and wakes only after the cancel has returned.
func TestNoCellGoesBackAfterACancel(t *testing.T) {
	n := openNotebook(t)
	var cells []string
	for cell := range 24 {
		cells = append(cells, fmt.Sprint("cell-", cell))
	}
	n.write(strings.Repeat("x", 200_000), cells...)
	at := nextSecond()
	n.write("bad", cells...)
	restored := func() (found []string) {
		for _, cell := range cells {
			if strings.Contains(n.Do(get("/"+cell+"/notes?limit=0")).Body, `"count":1`) {
				found = append(found, cell)
			}
		}
		return found
	}
	n.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s, bytesPerSecond: 1MB}")
	n.Run("fleet", "restore", fleet, "--at", at, "--yes")
	testcluster.Await(n.Cluster, func() ([]string, error) { return restored(), nil }, func(found []string) bool { return len(found) > 0 })
	resume := testcluster.Pause(n.AwaitProcess(servingNode))
	said := n.Run("fleet", "restore", fleet, "--cancel")
	var reached []string
	for line := range strings.Lines(n.Run("fleet", "restores", fleet, "1")) {
		if name, _, _ := strings.Cut(line, "\t"); !strings.HasPrefix(name, "#") {
			reached = append(reached, strings.TrimSpace(name))
		}
	}
	resume()
	time.Sleep(3 * time.Second)
	got := slices.Sorted(slices.Values(restored()))
	if !slices.Equal(got, reached) || len(got) == len(cells) {
		t.Fatalf("the restore had reached %v when it was cancelled, and now %v are restored", reached, got)
	}
	n.mustSay(said, fmt.Sprintf("cancelled after %d of %d cells", len(got), len(cells)))

	n.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s, bytesPerSecond: 1GB}")
	n.runPrinted(said)
	if left := restored(); len(left) > 0 {
		t.Errorf("after the undo, %v are still restored", left)
	}
}
