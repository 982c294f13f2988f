package blackbox

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

func TestTheFileFollowsABoxThatIsInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cell = 7
		dir, memory := t.TempDir(), t.TempDir()
		box := OpenInMemory(t.Context(), testkit.Must(os.Create(filepath.Join(memory, FileName))), dir, 1, 1)
		box.Set(TaskSlots, cell, 8)
		if inMemory, onDisk := Read(memory, 1, Death{}), Read(dir, 1, Death{}); !inMemory[cell].running || len(onDisk) > 0 {
			t.Errorf("at once, the memory blames %v, and the disk %v", inMemory, onDisk)
		}
		box.SetLogNext("node", 30)()
		if next := launch.ReadRemains(dir, false).LogNext("node"); next != 30 {
			t.Errorf("before the answer, the disk has the log's end at %d", next)
		}
		time.Sleep(2 * mirrorEvery)
		if onDisk, next := Read(dir, 1, Death{}), launch.ReadRemains(dir, false).LogNext("node"); !onDisk[cell].running || next != 30 {
			t.Errorf("later, the disk blames %v, and has the log's end at %d", onDisk, next)
		}
	})
}

func TestOnlyOneAnswerWaitsForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		box, began := newBox(1, 1), time.Now()
		box.mirror = &mirror{logEnds: make(chan logEnd, 1)} // Nothing takes from it.
		for next := range uint64(10) {
			box.SetLogNext("node", next)()
		}
		if took := time.Since(began); took != mirrorPatience {
			t.Errorf("the answers waited for %v", took)
		}
	})
}
