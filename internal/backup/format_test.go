package backup

import (
	"strings"
	"testing"
	"time"
)

// The commands of Sluice 0.5.0 refuse any format but 1, and would let a backup's runs repeat their steps.
func TestABackupHasAFormatThatOlderCommandsRefuse(t *testing.T) {
	a := Archive{Folder(t.TempDir())}
	made := create(t, a, newFleet(1, 3)).Backup
	if made.Format == 1 {
		t.Error("the backup has format 1")
	}
	for stated, opens := range map[int]bool{1: true, made.Format: true, made.Format + 1: false} {
		b := Backup{Format: stated, Began: made.Began.Add(time.Duration(stated) * time.Second)}
		if err := a.save(t.Context(), b); err != nil {
			t.Fatal(err)
		}
		if _, err := a.Open(t.Context(), b.ID()); (err == nil) != opens || err != nil && !strings.Contains(err.Error(), "has format") {
			t.Errorf("format %d: got %v", stated, err)
		}
	}
}
