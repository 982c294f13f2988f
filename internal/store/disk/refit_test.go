package disk

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

func resize(by int64) func(path string) error {
	return func(path string) error { return os.Truncate(path, testkit.Must(os.Stat(path)).Size()+by) }
}

// misfitted returns the directory of a copy in which the new tables of some spaces have been harmed.
func (l layered) misfitted(t *testing.T, harm func(path string) error, spaces ...byte) string {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(l.dir)))
	for _, space := range spaces {
		check(t, harm(filepath.Join(dir, l.upper[space])))
	}
	return dir
}

func TestATableOfOneCopyThatIsMissingOrCutLosesNothing(t *testing.T) {
	l := newLayered(t)
	for _, space := range []byte{summarySpace, mirrorSpace} {
		for how, harm := range map[string]func(string) error{"missing": os.Remove, "short": resize(-100), "long": resize(100)} {
			t.Run(fmt.Sprintf("%c is %s", space, how), func(t *testing.T) {
				s := open(t, vfs.Default, l.misfitted(t, harm, space))
				defer s.Close()
				l.wantAll(t, s)
				s.mend()
				wantSound(t, s)
				l.wantAll(t, s)
			})
		}
	}
}

func TestAMissingTableWithTheOnlyCopyIsNamedAndCanBePutBack(t *testing.T) {
	l := newLayered(t)
	for _, spaces := range [][]byte{{inlineSpace}, {summarySpace, mirrorSpace}} {
		dir := l.misfitted(t, os.Remove, spaces...)
		_, err := Open(vfs.Default, dir, 10, slog.New(slog.DiscardHandler))
		for _, space := range spaces {
			data := testkit.Must(os.ReadFile(filepath.Join(l.dir, l.upper[space])))
			if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%s should have %d bytes", l.upper[space], len(data))) {
				t.Fatalf("without the tables of %q, the start ends with %v", spaces, err)
			}
			check(t, os.WriteFile(filepath.Join(dir, l.upper[space]), data, 0o600))
		}
		s := open(t, vfs.Default, dir)
		l.wantAll(t, s)
		check(t, s.Close())
	}
}
