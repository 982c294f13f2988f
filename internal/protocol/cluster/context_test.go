package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAContextFileAsPeopleSaveIt(t *testing.T) {
	const sound = `{"admin": ["ctl1:7402"], "credentials": {"token": "t"}}`
	for text, want := range map[string]string{
		"\ufeff" + sound + "\r\n": "<nil>",
		"\n":                      "is empty",
		sound + sound:             "more text",
		`{"admins": []}`:          `unknown field "admins"`,
		`{}`:                      "not a context file",
	} {
		path := filepath.Join(t.TempDir(), "context.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadContext(path); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
