package sandbox_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// Go names a file by the calls that end in "at". Here the C library, and so Node.js, uses the older ones.
func TestAProgramInCCanUseItsOwnDirectoryAndNoOther(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	own, other := t.TempDir(), t.TempDir()
	for _, dir := range []string{own, other} {
		if err := os.WriteFile(dir+"/file", nil, 0o600); err != nil || os.Mkdir(dir+"/old", 0o700) != nil {
			t.Fatal(err)
		}
		for _, command := range []string{"mkdir new", "rmdir old", "unlink file"} {
			program, name, _ := strings.Cut(command, " ")
			cmd := exec.Command(program, dir+"/"+name)
			cmd.Dir = own
			if err := sandbox.Confine(cmd, sandbox.Limits{}); err != nil {
				t.Fatal(err)
			}
			if output, err := cmd.CombinedOutput(); (err == nil) != (dir == own) {
				t.Errorf("%s in %s: %v, %s", command, dir, err, output)
			}
		}
	}
}
