package fleet

import (
	"fmt"
	"strings"

	"sluice.dev/sluice/internal/base/build"
)

// This file has the rules for a fleet's one change to format 3. Progress.Upgraded records that change.

// formatVerdict begins a verdict that says only that a program's format does not fit the fleet.
const formatVerdict = "format: "

func isAboutFormat(verdict string) bool { return strings.HasPrefix(verdict, formatVerdict) }

// FormatVerdict says why the newest release may have no cell, or is empty. isCurrent says that its program
// stores format 3, and hasServed that an earlier release has had cells.
func (f Fleet) FormatVerdict(isCurrent, hasServed bool) string {
	upgraded := f.Progress.Upgraded != 0
	switch {
	case upgraded && !isCurrent && f.Parent != "":
		return formatVerdict + f.cannotRead("this program") + ", or delete the preview's data with `sluice preview create --reset`"
	case upgraded && !isCurrent:
		return formatVerdict + f.cannotRead("this program")
	case !upgraded && isCurrent && hasServed && f.Parent == "" && !f.Newest().Upgrade:
		return formatVerdict + fmt.Sprintf("this program would take %s to format 3, after which no program built with Sluice %s can come back, "+
			"not even by a rollback: if that is what you want, deploy it with --upgrade", f.Name, build.Previous)
	}
	return ""
}

// spansUpgrade reports whether the fleet went to format 3 after one release, and no later than another. The first one's cells are then on an old program.
func (f Fleet) spansUpgrade(from, to int) bool {
	return from < f.Progress.Upgraded && f.Progress.Upgraded <= to
}

// checkReturn refuses a rollback to a release from before the upgrade, or to one that has been refused for its format since.
func (f Fleet) checkReturn(target Release) error {
	if upgraded := f.Progress.Upgraded; target.Number < upgraded || upgraded != 0 && isAboutFormat(f.Verdict(target)) {
		return conflict("%s, and deploy that", f.cannotRead(fmt.Sprint("release ", target.Number)))
	}
	return nil
}

func (f Fleet) cannotRead(what string) string {
	return fmt.Sprintf("%s cannot read format 3, which %s has stored since release %d: build its source with Sluice %s", what, f.Name, f.Progress.Upgraded, build.Version)
}
