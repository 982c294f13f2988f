package fleet

import (
	"maps"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
)

func TestADeployBringsSettingsAndSecretsInOneRelease(t *testing.T) {
	vault := NewVault(cluster.Config{Secret: "a secret"})
	before := Fleet{ID: "id", Name: "notes", Config: Config{Env: map[string]string{"KEPT": "1"}}}.Deploy("old", "", Options{}, time.Time{})
	deploy := func(f Fleet, a Alongside) (Fleet, error) {
		return Order{Join: true}.Release(f, func(f Fleet) (Fleet, error) {
			f, err := f.With(a, vault)
			return f.Deploy("new", "", Options{}, time.Time{}), err
		})
	}
	brought := Alongside{Env: map[string]string{"A": "a"}, Secrets: map[string]string{"B": "b"}}
	after, err := deploy(before, brought)
	got, _ := vault.Environ("id", after.Newest().Config)
	if err != nil || after.Newest().Number != 2 || !maps.Equal(got, map[string]string{"KEPT": "1", "A": "a", "B": "b"}) || len(before.Config.Env) != 1 {
		t.Fatalf("release %d has %v: %v", after.Newest().Number, got, err)
	}
	if again, err := deploy(after, brought); err != nil || again.Newest().Number != 2 {
		t.Errorf("a repeat does not join the rollout, and is at release %d: %v", again.Newest().Number, err)
	}
	if refused, err := deploy(after, Alongside{Secrets: map[string]string{"A": "a"}}); err == nil || refused.Newest().Number != 2 {
		t.Errorf("a name is both a setting and a secret: %v", err)
	}
}
