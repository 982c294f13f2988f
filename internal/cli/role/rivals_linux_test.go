package role_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/testkit"
)

func TestALeaderWithoutTheStoreLetsATokenInOnlyWhileEveryStandbyFollowsIt(t *testing.T) {
	s := servingSite(t)
	standby, text := s.Add("controller", "standby"), admin.NewToken()
	s.Join(standby)
	testkit.Must(admin.CreateToken.Call(s.Context(), s.Admin, admin.Token{Name: "ada", Role: admin.Viewer, Hash: fleet.HashToken(text)}))
	ada, file := testkit.Must(cluster.ReadContext(s.Rig.Context)), filepath.Join(s.Dir, "ada.json")
	ada.Credentials.Token = text
	s.Must(cluster.WriteFile(file, ada))
	status := func(flags ...string) error {
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		_, err := s.Rig.Run(ctx, append([]string{"status", "notes"}, flags...)...)
		return err
	}
	s.Must(status("--context", file))
	time.Sleep(16 * time.Second) // The leader lists the controllers anew.

	s.Must(s.Meter.SetFaults(s.Context(), store.Faults{Outage: true}))
	time.Sleep(5 * time.Second) // Its term lapses.
	if err := status("--context", file); err != nil {
		t.Fatalf("in a plain outage, a token gets %v", err)
	}
	// To the leader, this is just as if it had been cut off and replaced.
	standby.Kill()
	// A command may give up while the leader waits for the store, and so not hear the reason.
	testkit.Must(rig.Poll(s.Context(), func() (string, error) {
		err := status("--context", file)
		if err == nil {
			t.Fatal("beside a silent standby, a token is let in")
		}
		return err.Error(), nil
	}, func(refusal string) bool { return strings.Contains(refusal, "standby may have replaced it") }))
	s.Must(status())
	s.Must(s.Meter.SetFaults(s.Context(), store.Faults{}))
	testkit.Must(rig.Poll(s.Context(), func() (bool, error) { return true, status("--context", file) }, func(bool) bool { return true }))
}
