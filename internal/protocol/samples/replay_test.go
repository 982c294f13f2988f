package samples

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/testkit"
)

func TestAReplayIsSavedWithoutTheFleetsSecrets(t *testing.T) {
	const secret = "sk_live_51"
	outcome := compare.Outcome{
		Header: http.Header{"X-Key": {secret}}, Body: []byte("key " + secret), Calls: []compare.Call{{URL: "https://pay.example/?key=" + secret}},
		Tables: map[string]compare.Table{"keys": {Columns: []string{"a", "b", "c", "d"}, Written: [][]any{{secret, []byte(secret), int64(7), nil}}}},
	}
	r := testkit.Must(DecodeReplay(testkit.Must(Replay{Runs: compare.Runs{Old: outcome, New: outcome, Again: outcome}}.Encode())))
	r.Mask(strings.NewReplacer(secret, "[secret]").Replace)
	saved := testkit.Must(r.Encode())
	if got := bytes.Count(saved, []byte("[secret]")); got != 3*5 || bytes.Contains(saved, []byte(secret)) {
		t.Errorf("it is hidden in %d places of %q", got, saved)
	}
	if row := testkit.Must(DecodeReplay(saved)).Runs.New.Tables["keys"].Written[0]; row[2] != int64(7) || row[3] != nil {
		t.Errorf("the row has become %v", row)
	}
}
