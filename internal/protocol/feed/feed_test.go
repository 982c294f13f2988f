package feed

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAnyPayloadMakesOneLineAndComesBack(t *testing.T) {
	deep := strings.Repeat("[", 61) + strings.Repeat("]", 61)
	for _, c := range []struct{ payload, field, back string }{
		{"{\n \"a\": \"<b>\\\"[\", \"n\": 9007199254740993}", `,"payload":{"a":"<b>\"[","n":9007199254740993}`, `{"a":"<b>\"[","n":9007199254740993}`},
		{"null", `,"payload":null`, "null"},
		{"1}\n{\"cell\":\"b\"", `,"text":"1}\n{\"cell\":\"b\""`, "1}\n{\"cell\":\"b\""},
		{"\"\xff\"", `,"base64":"Iv8i"`, "\"\xff\""},
		{deep, `,"text":"` + deep + `"`, deep},
		{"", "", ""},
	} {
		body, err := Encode([]Entry{{Cell: "a", Position: Position{7, 1}, Kind: Emit, At: time.UnixMilli(1500).UTC(), Payload: []byte(c.payload)}})
		if want := `{"cell":"a","epoch":7,"seq":1,"kind":"emit","at":"1970-01-01T00:00:01.5Z"` + c.field + "}\n"; string(body) != want || err != nil {
			t.Errorf("got %s and %v, want %s", body, err, want)
		}
		if back, err := Decode(body); err != nil || len(back) != 1 || string(back[0].Payload) != c.back {
			t.Errorf("%q comes back as %+v, %v", c.payload, back, err)
		}
	}
	for _, bad := range []string{`{}`, `{"cell":"a","epoch":1,"seq":1,"kind":"emit"} {"cell":`} {
		if entries, err := Decode([]byte(bad)); err == nil || entries != nil {
			t.Errorf("%s is read", bad)
		}
	}
}

func TestASignatureIsTheStandardsAndCoversTheBodyAndTheTime(t *testing.T) {
	// This is the test vector that libraries for Standard Webhooks share.
	const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"
	body, at := []byte(`{"test": 2432232314}`), time.Unix(1614265330, 0)
	h := http.Header{idHeader: {"msg_p5jXN8AQM9LWM0D4loKWxJek"}, timestampHeader: {"1614265330"}, signatureHeader: {"v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="}}
	if err := Verify(h, secret, body, at); err != nil {
		t.Error(err)
	}
	keyless := http.Header{}
	Sign(keyless, "", body, at)
	for what, err := range map[string]error{
		"another secret": Verify(h, "other", body, at), "another body": Verify(h, secret, body[1:], at), "an old request": Verify(h, secret, body, at.Add(time.Hour)),
		"no signature": Verify(http.Header{}, secret, body, at), "no secret": Verify(keyless, "", body, at),
	} {
		if err == nil {
			t.Errorf("%s passes", what)
		}
	}
}
