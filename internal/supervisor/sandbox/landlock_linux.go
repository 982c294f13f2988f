//go:build amd64 || arm64

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// oldestLandlock is the first version that guards truncation.
const oldestLandlock = 3

const (
	readFile = unix.LANDLOCK_ACCESS_FS_READ_FILE
	readTree = readFile | unix.LANDLOCK_ACCESS_FS_READ_DIR
	runFile  = readFile | unix.LANDLOCK_ACCESS_FS_EXECUTE
	useFile  = readFile | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
	// ownTree leaves out symbolic links, sockets, pipes and devices, so that whoever cleans up meets none.
	ownTree = readTree | useFile | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE |
		unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_DIR
	everyRight = unix.LANDLOCK_ACCESS_FS_TRUNCATE<<1 - 1
)

// systemFiles are what a Go program may need of the machine: shared libraries, time zones and public certificates.
var systemFiles = map[uint64][]string{
	runFile: {"/lib", "/lib64", "/usr/lib", "/usr/lib64"},
	readTree: {
		"/usr/share/zoneinfo", "/etc/ssl/certs", "/usr/share/ca-certificates", "/etc/ca-certificates/extracted",
		"/etc/pki/ca-trust/extracted",
	},
	readFile: {"/etc/ld.so.cache", "/etc/localtime", "/dev/urandom", "/proc/self/stat", "/proc/self/statm", "/proc/self/status"},
	useFile:  {"/dev/null"},
}

// resolverFiles are what a program needs to look a name up.
var resolverFiles = []string{"/etc/resolv.conf", "/etc/hosts", "/etc/nsswitch.conf", "/etc/services"}

// restrictFiles confines the calling thread. Landlock also keeps it out of other processes' memory.
// A watched program may connect for as long as its watcher allows.
func restrictFiles(program, dir string, limits Limits, watched bool) error {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return fmt.Errorf("the kernel lacks it or has it turned off (%w)", errno)
	}
	if version < oldestLandlock {
		return fmt.Errorf("the kernel has version %d, and version %d (Linux 6.2) is needed", version, oldestLandlock)
	}
	// The filter on system calls closes these routes too. Newer kernels get both.
	handled := unix.LandlockRulesetAttr{Handled_access_fs: everyRight}
	if version >= 4 {
		handled.Handled_access_net = unix.LANDLOCK_ACCESS_NET_BIND_TCP
		if !watched {
			handled.Handled_access_net |= unix.LANDLOCK_ACCESS_NET_CONNECT_TCP
		}
	}
	if version >= 6 {
		handled.Scoped = unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET | unix.LANDLOCK_SCOPE_SIGNAL
	}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(ruleset))
	for rights, paths := range systemFiles {
		if watched && rights == readFile {
			paths = slices.Concat(paths, resolverFiles)
		}
		for _, path := range paths {
			if err := allow(ruleset, path, rights); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	for _, path := range limits.Code {
		if err := allow(ruleset, path, runFile); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if limits.Files != "" {
		if err := allow(ruleset, limits.Files, runFile|readTree); err != nil {
			return err
		}
	}
	if program != "" {
		if err := errors.Join(allow(ruleset, program, runFile), allow(ruleset, dir, ownTree)); err != nil {
			return err
		}
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func allow(ruleset uintptr, path string, rights uint64) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer unix.Close(fd)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights, Parent_fd: int32(fd)}
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("%s: %w", path, errno)
	}
	return nil
}
