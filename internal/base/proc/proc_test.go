package proc

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// fakeProc writes files under a new directory, for which ROOT stands in them, and returns its "proc". This process is 42 there.
func fakeProc(t *testing.T, files map[string]string) string {
	root := t.TempDir()
	for name, content := range files {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(strings.ReplaceAll(content, "ROOT", root)), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink("42", filepath.Join(root, "proc/self")); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(root, "proc")
}

// A process chooses its own name, which must not pass for the fields after it.
func FuzzParseStat(f *testing.F) {
	f.Add("sluice")
	f.Add("a) Z 1 (\n")
	f.Fuzz(func(t *testing.T, name string) {
		line := "42 (" + name + ") S 7 42 42 0 -1 4194560 1 0 0 0 3 2 0 0 20 0 9 0 12345 999 10" + strings.Repeat(" 0", 28) + "\n"
		got, err := statAt(fakeProc(t, map[string]string{"proc/42/stat": line}), 42)
		if want := (Stat{Parent: 7, Threads: 9, Started: 12345, ResidentBytes: 10 * int64(os.Getpagesize()), Processor: 50 * time.Millisecond}); err != nil || got != want {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestMemoryHonoursControlGroups(t *testing.T) {
	const unified = "1 0 0:1 / ROOT/cg rw - cgroup2 cgroup2 rw\n"
	for name, c := range map[string]struct {
		files            map[string]string
		total, available int64
	}{
		"no limit": {map[string]string{
			"proc/42/cgroup": "0::/a\n", "proc/42/mountinfo": unified, "cg/a/memory.max": "max\n", "cg/a/memory.current": "1000000\n",
		}, 1024000, 512000},
		"a container": {map[string]string{
			"proc/42/cgroup": "0::/\n", "proc/42/mountinfo": unified,
			"cg/memory.max": "1000\n", "cg/memory.current": "900\n", "cg/memory.stat": "anon 400\nfile 500\ninactive_file 300\nactive_file 200\n",
		}, 1000, 600},
		"a service in a slice that others have nearly filled": {map[string]string{
			"proc/42/cgroup": "0::/slice/service\n", "proc/42/mountinfo": unified,
			"cg/slice/service/memory.max": "1000\n", "cg/slice/service/memory.current": "100\n",
			"cg/slice/memory.max": "5000\n", "cg/slice/memory.current": "4800\n",
		}, 1000, 200},
		"version 1, with the container's group mounted as the root": {map[string]string{
			"proc/42/cgroup": "4:memory:/docker/x\n3:cpu:/other\n0::/\n", "proc/42/mountinfo": unified + "2 0 0:2 /docker/x ROOT/memory rw - cgroup cgroup rw,memory\n",
			"memory/memory.limit_in_bytes": "2000\n", "memory/memory.usage_in_bytes": "1500\n", "memory/memory.stat": "inactive_file 1\ntotal_inactive_file 500\n",
		}, 2000, 1000},
	} {
		c.files["proc/meminfo"] = "MemTotal: 1000 kB\nMemAvailable: 500 kB\n"
		if total, available := memoryAt(fakeProc(t, c.files)); total != c.total || available != c.available {
			t.Errorf("%s: %d of %d are available, want %d of %d", name, available, total, c.available, c.total)
		}
	}
}

func TestTheQuotaIsTheLeastOfAnyGroup(t *testing.T) {
	const unified = "1 0 0:1 / ROOT/cg rw - cgroup2 cgroup2 rw\n"
	for want, files := range map[float64]map[string]string{
		0:   {"proc/42/cgroup": "0::/a\n", "proc/42/mountinfo": unified, "cg/a/cpu.max": "max 100000\n"},
		0.5: {"proc/42/cgroup": "0::/a/b\n", "proc/42/mountinfo": unified, "cg/a/b/cpu.max": "300000 100000\n", "cg/a/cpu.max": "50000 100000\n"},
		1.5: {
			"proc/42/cgroup": "3:cpu,cpuacct:/x\n0::/\n", "proc/42/mountinfo": unified + "2 0 0:2 / ROOT/cpu rw - cgroup cgroup rw,cpu,cpuacct\n",
			"cpu/x/cpu.cfs_quota_us": "150000\n", "cpu/x/cpu.cfs_period_us": "100000\n", "cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n",
		},
	} {
		if got := quotaAt(fakeProc(t, files)); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestMemoryKillsAreThoseOfTheNearestGroupThatCountsThem(t *testing.T) {
	const unified = "1 0 0:1 / ROOT/cg rw - cgroup2 cgroup2 rw\n"
	for want, files := range map[int64]map[string]string{
		0: {"proc/42/cgroup": "0::/\n", "proc/42/mountinfo": unified},
		2: {
			"proc/42/cgroup": "0::/slice/service/part\n", "proc/42/mountinfo": unified,
			"cg/slice/service/memory.events": "oom 7\noom_kill 2\noom_group_kill 1\n", "cg/slice/memory.events": "oom_kill 9\n",
		},
		3: {
			"proc/42/cgroup": "4:memory:/x\n0::/\n", "proc/42/mountinfo": unified + "2 0 0:2 / ROOT/memory rw - cgroup cgroup rw,memory\n",
			"memory/x/memory.oom_control": "oom_kill_disable 1\nunder_oom 0\noom_kill 3\n",
		},
	} {
		if got := memoryKillsAt(fakeProc(t, files)); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}
