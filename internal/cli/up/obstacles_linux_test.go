package up_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestUpRefusesADiskOnWhichItsStoreCannotWrite(t *testing.T) {
	testcluster.SkipIfShort(t)
	sluice, dir := testcluster.Sluice(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	onSmallDisk := func(args ...string) *exec.Cmd {
		return exec.CommandContext(ctx, "unshare", append([]string{"-rm", "sh", "-c", `mount -t tmpfs -o size=48m tmpfs "$0" && exec "$@"`, dir}, args...)...)
	}
	if said, err := onSmallDisk("true").CombinedOutput(); err != nil {
		t.Skipf("this machine cannot mount a small disk: %v: %s", err, said)
	}
	up := onSmallDisk(sluice, "up", "--dir", dir+"/cluster", "--listen", "127.0.0.1:0")
	if said, err := up.CombinedOutput(); up.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "the store's disk is full") {
		t.Errorf("it ended with %v, and said %q", err, said)
	}
}
