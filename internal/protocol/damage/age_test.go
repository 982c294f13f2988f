package damage

import "testing"

func TestWhichOfABackupAndWhatIsLeftIsNewer(t *testing.T) {
	const began = 100
	for name, c := range map[string]struct {
		copied, left Age
		backup       bool
	}{
		"left is from before the backup":                     {Age{90, 3}, Age{90, 2}, true},
		"left is older, within the backup's first second":    {Age{100, 3}, Age{100, 2}, true},
		"the same, in a backup that has no cell's time":      {Age{0, 3}, Age{100, 2}, true},
		"left is newer, within the backup's first second":    {Age{100, 3}, Age{100, 4}, false},
		"left was written before the backup read its cell":   {Age{160, 9}, Age{130, 5}, true},
		"left was written after the backup read its cell":    {Age{160, 9}, Age{170, 10}, false},
		"an earlier repair has taken the cell's number back": {Age{160, 9}, Age{900, 6}, false},
		"the backup has no numbers":                          {Age{}, Age{100, 2}, false},
	} {
		if got := BackupIsNewer(began, c.copied, c.left); got != c.backup {
			t.Errorf("%s: the backup is newer: %v", name, got)
		}
	}
}

func TestTheOrderIsInDoubtIfAnOldBackupsTimeAndItsCommitsDisagree(t *testing.T) {
	left := Age{Second: 100, Commit: 5}
	for name, c := range map[string]struct {
		began  int64
		commit uint64
		doubt  bool
	}{
		"it began later, and has more":   {110, 7, false},
		"it began earlier, and has less": {90, 3, false},
		"it has the same commit":         {110, 5, false},
		"it read the cell long after":    {90, 7, true},
		"its machine's clock ran ahead":  {3700, 3, true},
	} {
		if got := IsOrderInDoubt(c.began, Age{Commit: c.commit}, left); got != c.doubt {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
