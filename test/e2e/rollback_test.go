package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	record "sluice.dev/sluice/internal/protocol/fleet"
)

func TestARollbackToAFinishedReleasePassesNoStage(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("ready", "--wait")
	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 0s, rehearse: 0s, stages: [{percent: 25, manual: true}]}")
	s.setKey("rotated")
	s.awaitStatus(func(s record.Status) bool { return s.AwaitsPromotion })
	defer s.visit(s.write, readShelf("items"))()
	s.says("rollback notes --to 1 --timeout 20s", 0)
	s.wantAll(readShelf("identity"), http.StatusOK, "first rotated")
}

func TestARollbackLeavesOutASecretThatIsStillAtItsCanary(t *testing.T) {
	s := startShelf(t, "")
	s.setKey("sound", "--wait")
	s.deploy("ready", "--wait")
	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 1h, canary: 25%, rehearse: 0s}")
	s.setKey("doubtful")
	s.awaitStatus(func(s record.Status) bool { return s.Release == 4 && s.Moved > 0 })
	defer s.visit(s.write, readShelf("items"))()
	s.says("rollback notes --to 2 --wait", 0, "Secrets that go back: KEY")
	s.wantAll(readShelf("identity"), http.StatusOK, "first sound")
}

func TestAFinishedChangeOfSecretsIsUndoneOnlyOnRequest(t *testing.T) {
	s := startShelf(t, "")
	s.setKey("leaked-key", "--wait")
	s.deploy("ready", "--wait")
	s.setKey("fresh-key", "--wait")
	printed := s.says("rollback notes --wait", 2, "`sluice rollback notes --to 2`", "`sluice rollback notes --to 3 --secrets`")
	printed += s.says("rollback notes --to 2 --dry-run", 0, "program", "Secrets that stay as they are now: KEY", "Nothing was changed")
	printed += s.says("rollback notes --secrets --dry-run --json", 0, `"secretsChanged"`, `"KEY"`)
	s.wantAll(readShelf("identity"), http.StatusOK, "ready fresh-key")
	if release := s.status().Release; release != 4 {
		t.Fatalf("the newest release is %d", release)
	}

	printed += s.says("rollback notes --to 2 --wait", 0, "Secrets that stay as they are now: KEY")
	s.wantAll(readShelf("identity"), http.StatusOK, "first fresh-key")
	printed += s.says("rollback notes --secrets --wait", 0, "Secrets that go back: KEY")
	s.wantAll(readShelf("identity"), http.StatusOK, "first leaked-key")
	if strings.Contains(printed, "-key") {
		t.Error("a secret's value was printed")
	}
}

func TestARollbackThatFailsOnNewerRowsIsMendedByARestore(t *testing.T) {
	for name, starts := range map[string]int{"judged on its way": 3, "judged afterwards": 4} {
		t.Run(name, func(t *testing.T) {
			tickets := filepath.Join(t.TempDir(), "tickets")
			s := startShelf(t, fmt.Sprintf("env: {TICKETS: %q}", tickets))
			s.deploy("garbles", "--wait")
			s.wantAll(s.write, http.StatusOK, "")
			s.wantAll(readShelf("items"), http.StatusOK, "")
			s.Must(os.Mkdir(tickets, 0o700))
			for i := range starts {
				s.Must(os.WriteFile(filepath.Join(tickets, fmt.Sprint(i)), nil, 0o600))
			}
			s.says("rollback notes", 0)
			// The failing reads begin only now, since a verdict on earlier ones could come before the last step.
			s.awaitStatus(func(s record.Status) bool { return s.Release == 3 && s.Moved == float64(starts)/4 })
			defer s.visit(readShelf("items"))()
			if status := s.awaitStatus(hasVerdict); status.Moved != float64(starts)/4 {
				t.Fatalf("it was judged bad on %v of the cells", status.Moved)
			}
			s.Must(os.RemoveAll(tickets))

			advice := []string{"what release 2 wrote", "`sluice fleet restore notes --before-release 2`", "`sluice rollback notes --to 2`"}
			printed := s.says("status notes", 0, advice...) + s.says("rollout resume notes", 1, advice...) + s.says("rollback notes --to 1 --wait", 1, advice...)
			if strings.Contains(printed, "roll back,") || strings.Contains(printed, "go back with") {
				t.Error("the advice is to roll back")
			}
			s.says("fleet restore notes --before-release 2 --yes --timeout 30s", 0)
			s.awaitStatus(func(s record.Status) bool { return s.Done && s.Phase == record.Ready && s.Health == record.Healthy })
			s.wantAll(readShelf("items"), http.StatusOK, "1")
		})
	}
}
