package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestALogShowsNoSecret(t *testing.T) {
	const pem, odd = "-----BEGIN\r\nbody-of-key\n", `pass"wo\rd`
	vault, f := fleet.NewVault(cluster.Config{Secret: "a secret"}), fleet.Fleet{ID: "id"}.Deploy("digest", "", fleet.Options{}, time.Time{})
	for _, set := range []map[string]string{{"KEY": "hunter2"}, {"KEY": "hunter2-rotated", "PEM": pem, "ODD": odd, "SHORT": "on"}} {
		var err error
		if f, err = f.EditSecrets(fleet.Edit{Set: set}, vault, time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	endless := strings.Repeat("hunter2-rotated.", 100_000)
	for name, c := range map[string]struct {
		log  io.Reader
		want string
	}{
		"old and new":     {strings.NewReader("hunter2 on\nhunter2-rotated"), "[secret] on\n[secret]"},
		"a byte a time":   {iotest.OneByteReader(strings.NewReader("a hunter2-rotated\n")), "a [secret]\n"},
		"several lines":   {strings.NewReader(pem), "[secret]\r\n[secret]\n"},
		"quoted":          {strings.NewReader(fmt.Sprintf("%s %q %q", odd, odd, pem)), `[secret] "[secret]" "[secret]\r\n[secret]\n"`},
		"an endless line": {strings.NewReader("abcdefghijklm" + endless), "abcdefghijklm" + strings.Repeat("[secret].", 100_000)},
	} {
		var got strings.Builder
		if err := copyMasked(&got, c.log, vault.Mask(f)); err != nil || got.String() != c.want {
			t.Errorf("%s: got %.200q, %v", name, &got, err)
		}
	}
}

func TestALogWhoseSecretsAreForgottenIsNotShown(t *testing.T) {
	w := newWorld(t)
	for range 30 {
		w.deploy(fleet.Options{})
		w.complete("notes")
	}
	w.edit(func() {
		w.events = []fleet.Event{{Seq: 1, Node: "forgotten", Host: "h1", Release: 1}, {Seq: 2, Node: "recent", Host: "h1", Release: 30}}
	})
	sources, err := LogSources.Call(t.Context(), w.client, SourcesQuery{Ref: Ref{"notes"}})
	if err != nil || len(sources) != 1 || sources[0].Node != "recent" {
		t.Errorf("got %+v, %v", sources, err)
	}
}
