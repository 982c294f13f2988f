package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// A supervisor that has no status for a node, and finds no panic in its log, reports a kill.
func TestK2_12AnExitWhoseStatusIsLostIsAVerdict(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good2", fleet.Options{})
		b.awaitDone("notes", 20*time.Second)
		n := b.holders()[0]
		n.on.edit(func() { n.listing.Exited, n.listing.Killed = true, true })
		n.kill()
		b.Run(20 * time.Second)
		verdict = b.status("notes").Verdict
	})
	testkit.KnownIssue(t, verdict == "", "the verdict is %q", verdict)
}

func TestK2_13AProgramThatComesBackFinishesItsTrial(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(2, "")
		for _, program := range []string{"good2", "good3"} {
			b.deploy(program, fleet.Options{})
			b.awaitDone("notes", 20*time.Second)
		}
		b.turn(failing)
		b.awaitVerdictOf("errors")
		b.deploy("mended", fleet.Options{})
		b.awaitDone("notes", 20*time.Second)
		b.set(func() { b.spoil = map[string]string{"good2": slow} })
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(2, b.wall()) })
		b.Run(90 * time.Second)
		verdict = b.status("notes").Verdict
	})
	testkit.KnownIssue(t, verdict == "", "the program of release 2 is back and slow, and the verdict is %q", verdict)
}

func TestK2_11ASettingThatCuresItsProgramGoesOn(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(2, "")
		b.deploy("good2", fleet.Options{RollbackOnFailure: true})
		b.awaitDone("notes", 20*time.Second)
		b.turn(failing)
		b.apply("nodes: 2\nenv: {KEY: right}\nrollout: {watch: 30s}")
		b.Run(time.Minute)
		verdict = b.record().Progress.Verdict(3)
	})
	testkit.KnownIssue(t, verdict != "", "the verdict is %q", verdict)
}

// verdictBesideBadHosts deploys a sound release when no node gets ready on any host but a new one.
func verdictBesideBadHosts(t *testing.T, bad int) (verdict string) {
	scenario(t, bad, func(b *testbed) {
		b.serve(bad, "")
		b.set(func() {
			for _, h := range b.hosts {
				h.spoils = unready
			}
		})
		b.addHost()
		b.Run(2 * time.Second)
		b.deploy("good2", fleet.Options{})
		b.Run(time.Minute)
		verdict = b.status("notes").Verdict
	})
	return verdict
}

func TestTwoBadHostsBringNoVerdict(t *testing.T) {
	if verdict := verdictBesideBadHosts(t, 2); verdict != "" {
		t.Error(verdict)
	}
}

func TestGATE1ThreeBadHostsBringNoVerdict(t *testing.T) {
	verdict := verdictBesideBadHosts(t, 3)
	testkit.KnownIssue(t, verdict != "", "the verdict is %q", verdict)
}
