package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheUndoTimeOfABusyCellsRestoreHasEveryWriteThatItTook(t *testing.T) {
	n := openNotebook(t)
	n.write("first", "busy")
	then := nextSecond()
	var written []string
	var stop atomic.Bool
	var writer sync.WaitGroup
	n.write("bad", "busy")
	writer.Go(func() {
		for i := 0; !stop.Load(); i++ {
			if n.Do(post("/busy/notes", fmt.Sprint("w", i), nil)).Status/100 == 2 {
				written = append(written, fmt.Sprint("w", i))
			}
		}
	})
	output, err := n.Rig.Run(n.Context(), "cell", "restore", fleet, "busy", "--at", then, "--json")
	stop.Store(true)
	writer.Wait()
	n.Must(err)
	var result struct{ Undo string }
	n.Must(json.Unmarshal(output, &result))

	texts := func() []string {
		return strings.Fields(n.Run("cell", "query", fleet, "busy", "SELECT text FROM notes"))
	}
	kept := texts()
	n.Run("cell", "restore", fleet, "busy", "--at", result.Undo)
	back := texts()
	for _, text := range written {
		if slices.Contains(kept, text) == slices.Contains(back, text) {
			t.Fatalf("of %d writes, %s is there after the restore (%v) and after its undo (%[3]v)", len(written), text, slices.Contains(kept, text))
		}
	}
}

func TestATimeWithinASecondIsRefused(t *testing.T) {
	n := openNotebook(t)
	n.write("first", "a")
	second, err := time.Parse(time.RFC3339, nextSecond())
	n.Must(err)
	n.write("second", "a")
	within := second.Add(999 * time.Millisecond).Format(time.RFC3339Nano)
	wantRefusal(t, n.Cluster, second.Add(time.Second).Format(time.RFC3339), "cell", "restore", fleet, "a", "--at", within)
	n.expect("first second", "a")
}

func TestAnAttemptAtARestoreThatHasFoundNothingToDoChangesNothingLater(t *testing.T) {
	n := openNotebook(t)
	n.write("first", "a")
	then := nextSecond()
	commands := [][]string{
		{"cell", "restore", fleet, "a", "--at", then, "--key", "job"},
		{"fleet", "restore", fleet, "--at", then, "--key", "job", "--yes", "--wait"},
	}
	for _, command := range commands {
		n.mustSay(n.Run(command...), "othing was changed")
	}
	n.write("later", "a")
	for _, command := range commands {
		n.mustSay(n.Run(command...), "othing was changed")
		n.expect("first later", "a")
	}
	n.Run("cell", "restore", fleet, "a", "--at", then, "--key", "another job")
	n.expect("first", "a")
}

func TestAKeyedRestoreThatFindsItsWorkDoneChangesNothingLater(t *testing.T) {
	n := openNotebook(t)
	n.write("good", "a")
	then := nextSecond()
	n.write("bad", "a")
	restored := n.restore("--at", then)
	n.mustSay(n.restore("--at", then, "--key", "job"), "nothing was changed")
	n.runPrinted(restored)
	n.write("later", "a")
	n.mustSay(n.restore("--at", then, "--key", "job"), "nothing was changed")
	n.expect("good bad later", "a")
}
