package proc

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Memory returns the memory that this process and its children may use, and how much of it can be
// had without swapping: the machine's, or less under a control group's limit. Unknown amounts are zero.
func Memory() (total, available int64) { return memoryAt(procfs.DefaultMountPoint) }

func memoryAt(procDir string) (total, available int64) {
	fs, err := procfs.NewFS(procDir)
	if err != nil {
		return 0, 0
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil || info.MemAvailableBytes == nil {
		return 0, 0
	}
	total, available = int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes)
	for _, group := range memoryGroups(fs) {
		if limit := group.number(group.limit, math.MaxInt64); limit < int64(*info.MemTotalBytes) {
			total, available = min(total, limit), min(available, max(limit-group.pinned(), 0))
		}
	}
	return total, available
}

// MemoryKills counts the processes of this one's control group that the kernel has killed for lack of memory, whether the
// group's or the machine's. It rises before the signal is sent. It is zero if there is no such count.
func MemoryKills() int64 { return memoryKillsAt(procfs.DefaultMountPoint) }

func memoryKillsAt(procDir string) int64 {
	fs, err := procfs.NewFS(procDir)
	if err != nil {
		return 0
	}
	// A group for which memory is not accounted has no such file, and is counted in one above it.
	for _, group := range memoryGroups(fs) {
		if kills, found := group.sum(group.events, "oom_kill"); found {
			return kills
		}
	}
	return 0
}

// accounting names the files of one version of control groups, and the lines of memory.stat that count the page cache.
type accounting struct {
	limit, usage, events string
	cache                []string
}

var (
	version1 = accounting{"memory.limit_in_bytes", "memory.usage_in_bytes", "memory.oom_control", []string{"total_active_file", "total_inactive_file"}}
	version2 = accounting{"memory.max", "memory.current", "memory.events", []string{"active_file", "inactive_file"}}
)

type memoryGroup struct {
	group
	accounting
}

func memoryGroups(fs procfs.FS) (groups []memoryGroup) {
	for _, g := range groupsFor(fs, "memory") {
		files := version2
		if g.version1 {
			files = version1
		}
		groups = append(groups, memoryGroup{g, files})
	}
	return groups
}

// group is a control group.
type group struct {
	dir      string
	version1 bool
}

// groupsFor returns this process's group for a controller, and those above it that are in sight. Each may have a limit.
func groupsFor(fs procfs.FS, controller string) (groups []group) {
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	memberships, _ := self.Cgroups() // A kernel may have none.
	mounts, _ := self.MountInfo()
	for _, member := range memberships {
		for _, mount := range mounts {
			_, controls := mount.SuperOptions[controller]
			old := mount.FSType == "cgroup" && controls && slices.Contains(member.Controllers, controller)
			if !old && (mount.FSType != "cgroup2" || member.HierarchyID != 0) {
				continue
			}
			for path, _ := filepath.Rel(mount.Root, member.Path); filepath.IsLocal(path); path = filepath.Dir(path) {
				if groups = append(groups, group{filepath.Join(mount.MountPoint, path), old}); path == "." {
					break
				}
			}
		}
	}
	return groups
}

// number returns otherwise for a file that is missing, or says "max".
func (g group) number(file string, otherwise int64) int64 {
	text, _ := os.ReadFile(filepath.Join(g.dir, file))
	if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return n
	}
	return otherwise
}

// pinned is what the group uses, less the page cache, which the kernel gives up when the memory is needed.
func (g memoryGroup) pinned() int64 {
	cached, _ := g.sum("memory.stat", g.cache...) // Without it, the cache counts too.
	return max(g.number(g.usage, 0)-cached, 0)
}

// sum adds up the lines of a file that have one of the names.
func (g memoryGroup) sum(file string, names ...string) (total int64, found bool) {
	text, _ := os.ReadFile(filepath.Join(g.dir, file))
	for line := range strings.Lines(string(text)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(names, name) {
			n, _ := strconv.ParseInt(value, 10, 64)
			total, found = total+n, true
		}
	}
	return total, found
}
