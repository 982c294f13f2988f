package disk

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

func TestDamageToAnyFileOfTheIndexButItsTablesLosesNothing(t *testing.T) {
	const objects = 40
	memory := vfs.NewCrashableMem()
	s := open(t, memory, "/store")
	defer s.Close()
	for i := range objects {
		if i%10 == 5 { // The last log is then one that is used again.
			check(t, s.db.Flush())
		}
		check(t, put(s, Write{Key: fmt.Sprint(i)}, content(1)))
	}
	harms := map[string]func([]byte) []byte{"its second half is gone": func(data []byte) []byte { return data[:len(data)/2] }}
	harms["it is missing"] = func([]byte) []byte { return nil }
	for _, mille := range []int{0, 200, 450, 900, 1000} {
		harms[fmt.Sprint("a bit flips at ", mille, " per mille")] = func(data []byte) []byte { data[(len(data)-1)*mille/1000] ^= 1; return data }
	}
	for how, harm := range harms {
		for _, name := range testkit.Must(memory.List("/store/index")) {
			left, path := memory.CrashClone(vfs.CrashCloneCfg{}), "/store/index/"+name
			file, err := left.Open(path)
			if err != nil || strings.HasSuffix(name, ".sst") {
				continue
			}
			data := testkit.Must(io.ReadAll(file))
			if len(data) == 0 {
				continue
			}
			check(t, left.Remove(path))
			if data = harm(data); data != nil {
				testkit.Must(testkit.Must(left.Create(path, vfs.WriteCategoryUnspecified)).Write(data))
			}
			after, err := Open(left, "/store", 4, quiet)
			if err != nil {
				t.Errorf("%s, where %s: %v", name, how, err)
				continue
			}
			if page, err := after.List(Query{Limit: 2 * objects}); len(page.Objects) != objects || !after.Reached(s.Position()) {
				t.Errorf("%s, where %s: the store has %d objects: %v", name, how, len(page.Objects), err)
			}
			check(t, after.Close())
		}
	}
}
