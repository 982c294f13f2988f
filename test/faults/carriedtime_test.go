//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/mutant"
)

func TestControllersWhoseClocksAreWrongTakeTheTimeFromAHostOrAnOperator(t *testing.T) {
	if *wrongClocks {
		t.Skip("it needs the store's clock to be right")
	}
	l := startLab(t, testcluster.LabOptions{Hosts: 1})
	behind := testcluster.Program(t, "./cmd/sluice", "", mutant.Overlay(t, mutant.Edit{
		File: "../../internal/base/clock/calendar.go", Old: "NewCalendar(System(), time.Now,",
		New: "NewCalendar(System(), func() time.Time { return time.Now().Add(-30 * time.Second) },",
	}))
	host := l.Hosts[0]
	saved := filepath.Join(host.Dir, "supervisor", "clock.json")
	restartAll := func(meanwhile func()) {
		testcluster.Await(l.Cluster, func() ([]string, error) { return filepath.Glob(saved) }, func(found []string) bool { return len(found) > 0 })
		for _, m := range l.Controllers {
			m.Kill()
		}
		host.Kill()
		meanwhile()
		host.Start()
		for _, m := range l.Controllers {
			m.Sluice = behind
			m.Start()
		}
	}
	expectRightTime := func() {
		t.Helper()
		l.AwaitHosts()
		asked := time.Now()
		told, err := admin.Time.Call(l.Context(), l.Admin, admin.None{})
		if err != nil || told.At.Before(asked.Add(-2*time.Second)) || told.At.After(time.Now().Add(2*time.Second)) {
			t.Fatalf("at %v the leader says %+v: %v", asked, told, err)
		}
	}

	restartAll(func() { time.Sleep(5 * time.Second) })
	expectRightTime()

	restartAll(func() { l.Must(os.Remove(saved)) }) // As after a reboot.
	_, err := l.Rig.Run(l.Context(), "hosts")
	if err == nil || !strings.Contains(err.Error(), "sluice cluster trust-clock --store") {
		t.Fatalf("with no time carried, a command gets %v", err)
	}
	t.Log(err)
	l.Run("cluster", "trust-clock", "--store")
	expectRightTime()
	if _, err := l.Rig.Run(l.Context(), "cluster", "trust-clock", "--store"); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
		t.Errorf("beside a leader, the command gets %v", err)
	}
}
