package evidence

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"html"
	"log/slog"
	"net/url"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestASecretIsMaskedInALoggedErrorThatQuotesIt(t *testing.T) {
	const secret = `corp\ada:"hunter2"`
	var log strings.Builder
	slog.New(slog.NewTextHandler(&log, nil)).Error("a timer failed", "error", fmt.Errorf("parse %q", secret))
	if shown := Mask([]string{secret}).Replace(log.String()); strings.Contains(shown, "hunter2") || !strings.Contains(shown, Masked) {
		t.Error(shown)
	}
}

func TestASecretIsMaskedInJSON(t *testing.T) {
	for _, secret := range []string{"hunter2&pool=<5>", "hunter2\x1b", "hunter2\b&", "hunter2\u2028\"&"} {
		var log strings.Builder
		marshalled, _ := json.Marshal(secret)
		log.Write(marshalled)
		plain := json.NewEncoder(&log)
		plain.SetEscapeHTML(false)
		_ = plain.Encode(secret)
		for _, h := range []slog.Handler{slog.NewJSONHandler(&log, nil), slog.NewTextHandler(&log, nil)} {
			slog.New(h).Info(secret, "error", fmt.Errorf("parse %q", secret), "body", string(marshalled))
		}
		if shown := Mask([]string{secret}).Replace(log.String()); strings.Contains(shown, "hunter2") {
			t.Error(shown)
		}
	}
}

func TestASecretIsMaskedAsNodeJSQuotesIt(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	secrets := []string{`{"hunter2":"a\nb"}`, "hunter2'\"`", "hunter2\"\x1b\t\v\u0085\x7f"}
	logged, err := exec.CommandContext(t.Context(), "node", append([]string{"-e", "console.log(process.argv)"}, secrets...)...).Output()
	if shown := Mask(secrets).Replace(string(logged)); err != nil || strings.Count(shown, Masked) != len(secrets) {
		t.Error(shown, err)
	}
}

func TestASecretIsMaskedInAURLAndInBase64AndHex(t *testing.T) {
	const secret = "a key/with+signs=?>>>~"
	texts := []string{url.QueryEscape(secret), url.PathEscape(secret), "a%20key%2Fwith%2Bsigns%3D%3F%3E%3E%3E~", url.UserPassword("u", secret).String(), hex.EncodeToString([]byte(secret))}
	for _, around := range []string{"%s", ":%s", "u:%s", "us:%s and more"} {
		plain := fmt.Appendf(nil, around, secret)
		texts = append(texts, base64.StdEncoding.EncodeToString(plain), base64.RawURLEncoding.EncodeToString(plain))
	}
	for _, text := range texts {
		if got := Mask([]string{secret}).Replace(text); len(got) > len(text)-len(secret)+len(Masked) {
			t.Errorf("%s became %s", text, got)
		}
	}
}

func TestASecretIsMaskedInEachPartOfAURL(t *testing.T) {
	for _, secret := range []string{"top/Secret#hunter2", `hunter2 !"#$%&'()*+,/:;<=>?@[\]^{|}~é`} {
		u := url.URL{Scheme: "https", User: url.UserPassword("u", secret), Host: "h", Path: "/" + secret, RawQuery: url.Values{"k": {secret}}.Encode(), Fragment: secret}
		logged := u.String() + string(testkit.Must(json.Marshal(u.String())))
		if shown := Mask([]string{secret}).Replace(logged); strings.Contains(shown, "hunter2") {
			t.Error(shown)
		}
	}
}

func TestASecretIsMaskedAsNodeJSPutsItInAURL(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	const secret = "hunter2 !\"#$%&'()*+,/:;<=>?@[]^`{|}~é"
	const script = `const s = process.argv[1];
		for (const base of ["https://h/", "postgres://h/"]) console.log(Object.assign(new URL(base), {password: s, pathname: s, search: s, hash: s}).href);
		console.log(encodeURIComponent(s));
		console.log(encodeURI(s));
		console.log(String(new URLSearchParams({s})));`
	logged, err := exec.CommandContext(t.Context(), "node", "-e", script, secret).Output()
	if shown := Mask([]string{secret}).Replace(string(logged)); err != nil || strings.Count(shown, Masked) != 11 {
		t.Error(shown, err)
	}
}

func TestAShortOrCutSecretIsMasked(t *testing.T) {
	mask := Mask([]string{"4711", "true", "a-long-secret-key", "postgres://ada:p4ss@db/app", "éléphant-à-côté-de-l'été"})
	for text, want := range map[string]string{
		"pin=4711 key=a-long-secret-k":  "pin=[secret] key=[secret]",
		"…ng-secret-key, a-long-secre…": "…[secret], [secret]…",
		"bad password p4ss":             "bad password [secret]",
		"(ìphant-à-côté-dè)":            "(ì[secret]è)",
		"id=147110 ok=true a-long road": "id=147110 ok=true a-long road",
	} {
		if got := mask.Replace(text); got != want {
			t.Errorf("%s became %s", text, got)
		}
	}
}

func TestNoLongPieceOfASecretShowsInAnyEncoding(t *testing.T) {
	const secret = "k9<Xq2/vB7&mZ4+tR1'wN8=cY5?hL3#pD6@fG0jS"
	mask := Mask([]string{secret})
	for _, text := range []string{
		secret, strconv.Quote(secret), url.QueryEscape(secret), html.EscapeString(secret), base64.RawStdEncoding.EncodeToString([]byte(secret)),
		fmt.Sprintf("%x", secret), fmt.Sprintf("% x", secret), fmt.Sprintf("%d", []byte(secret)),
	} {
		for from := 1; from+maxPieceBytes < len(text); from++ {
			for to := from + maxPieceBytes; to < len(text); to++ {
				if got := mask.Replace("«" + text[from:to] + "»"); got != "«"+Masked+"»" {
					t.Fatalf("%s became %s", text[from:to], got)
				}
			}
		}
	}
}

func BenchmarkMask(b *testing.B) {
	var secrets []string
	for range 20 {
		secrets = append(secrets, rand.Text())
	}
	line := `time=2027-01-10T04:26:13.000Z level=INFO msg="an order was placed" cell=ada request=4bf92f3577b34da6 items=3`
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			Mask(secrets).Replace(line)
		}
	})
	b.Run("later", func(b *testing.B) {
		mask := Mask(secrets)
		b.SetBytes(int64(len(line)))
		for b.Loop() {
			mask.Replace(line)
		}
	})
}
