package up

import (
	"encoding/json"
	"os"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/testkit"
)

// Loading makes no request.
func TestAnEditedSessionLengthOutlastsARestart(t *testing.T) {
	o := Options{Domain: "localhost", S3: bucket.Config{Endpoints: []string{"http://127.0.0.1:1"}, Bucket: "b", AccessKey: "a", SecretKey: "s"}}
	first := layout{dir: t.TempDir()}
	if err := first.load(o); err != nil {
		t.Fatal(err)
	}
	first.config.Store.STS.SessionSeconds = 43200
	for path, value := range map[string]any{first.configFile(): first.config, first.settingsFile(): first.settings} {
		if err := os.WriteFile(path, testkit.Must(json.Marshal(value)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	second := layout{dir: first.dir}
	if err := second.load(o); err != nil || second.config.Store.STS.SessionSeconds != 43200 {
		t.Errorf("a session lasts %d s: %v", second.config.Store.STS.SessionSeconds, err)
	}
}
