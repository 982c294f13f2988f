package dotenv

import (
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

func anything(_, _ string) string { return "" }

func TestFilesAsPeopleSaveThem(t *testing.T) {
	t.Setenv("HOME", "/home/ada")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("A=é\r\nB=2\r\n")
	for text, want := range map[string]map[string]string{
		"\ufeffA=1\r\nB=\"2\"\r\n": {"A": "1", "B": "2"},
		wide:                       {"A": "é", "B": "2"},
		"A=1\rB=2":                 {"A": "1", "B": "2"},
		"# it's\n\n\t# so\nexport A=1\n  B = two 2 ":    {"A": "1", "B": "two 2"},
		"A=pa$$w$HOME${B}${\nB=\"$A$$\"\nC='$A\\$'":     {"A": "pa$$w$HOME${B}${", "B": "$A$$", "C": `$A\$`},
		"A=\"\\$x\\\\$y\t$z\"\nB=\\$x":                  {"A": "$x\\$y\t$z", "B": `\$x`},
		"A=\"one\r\ntwo\r\n\"\r\nB='x\ny'\nC=\"a\\nb\"": {"A": "one\ntwo\n", "B": "x\ny", "C": "a\nb"},
		`A="say \"hi\""` + "\n" + `B={"a": "b"}`:        {"A": `say "hi"`, "B": `{"a": "b"}`},
		`A="C:\\dir\\"` + "\n" + `B=C:\new`:             {"A": `C:\dir\`, "B": `C:\new`},
		"A=a#b # c # d\nB=b\t# c\nC= # none\nD=#fff":    {"A": "a#b", "B": "b", "C": "", "D": "#fff"},
		"A=\"a= # b\t# c\"\t# d\nB=\nC=YQ==\nC=Yg==":    {"A": "a= # b\t# c", "B": "", "C": "Yg=="},
	} {
		if got, err := Parse([]byte(text), anything); err != nil || !maps.Equal(got, want) {
			t.Errorf("%q gives %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestSingleQuotesKeepAValueAsItIsWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.StringOf(rapid.RuneFrom([]rune("$\\tde#= \t\n\"{é"))).Draw(t, "value") + "."
		if got, err := Parse([]byte("A='"+want+"'"), anything); err != nil || got["A"] != want {
			t.Fatalf("got %q, %v", got, err)
		}
	})
}

func TestAnErrorNamesItsCauseAndNoSecret(t *testing.T) {
	notEmpty := func(_, value string) string {
		if value == "" {
			return "the value is empty"
		}
		return ""
	}
	for text, want := range map[string]string{
		"A=1\nB=\"hunter2\nC=3":           "never closed",
		"A=1\nhunter2":                    "line 2: want NAME=VALUE",
		"A=-----BEGIN\nhunter2+/x\n":      "line 2: want NAME=VALUE",
		"A=1\n\nhunter2 x=1":              "line 3: want NAME=VALUE",
		"A=1\nB=\"x\"hunter2\nC=3":        "line 2: want NAME=VALUE",
		"A=x\nhunter2=\nB=1":              "line 2: the value is empty",
		"A=hunter2\xe9":                   "save it as UTF-8",
		"\ufeffA=hunter2\xe9":             "save it as UTF-8",
		"A\x00=\x00h\x00":                 "save it as UTF-8",
		"# A=hunter2\n":                   "no line of the form",
		"{\n  \"password\": \"hunter2\"}": "line 1: want NAME=VALUE",
	} {
		if _, err := Parse([]byte(text), notEmpty); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %v; want %q", text, err, want)
		}
	}
}
