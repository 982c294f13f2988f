package dotenv

import (
	"encoding/base64"
	"maps"
	"math/rand/v2"
	"slices"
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
		"# it's\n\n\t# so\nexport A=1\n  B = two 2 ":        {"A": "1", "B": "two 2"},
		"A=pa$$w$HOME${X}${\nB=\"$X$$\"\nC='$A\\$'":         {"A": "pa$$w$HOME${X}${", "B": "$X$$", "C": `$A\$`},
		"A=\"one\r\ntwo\r\n\"\r\nB='x\ny'\nC=\"a\\nb\"":     {"A": "one\ntwo\n", "B": "x\ny", "C": "a\nb"},
		`A='say "hi"'` + "\n" + `B={"a": "b"}` + "\nC=it's": {"A": `say "hi"`, "B": `{"a": "b"}`, "C": "it's"},
		`A='C:\new'` + "\nB=host=a;user=b;\nC: yaml":        {"A": `C:\new`, "B": "host=a;user=b;", "C": "yaml"},
		"A='a#b' # c # d\nB=b\t# c\nC= # none\nD='='":       {"A": "a#b", "B": "b", "C": "", "D": "="},
		"A=\"a= # b\t# c\"\t# d\nB=\nC=YQ==\nC=Yg==":        {"A": "a= # b\t# c", "B": "", "C": "Yg=="},
	} {
		if got, err := Parse([]byte(text), anything); err != nil || !maps.Equal(got, want) {
			t.Errorf("%q gives %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestSingleQuotesKeepAValueAsItIsWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.StringOf(rapid.RuneFrom([]rune("$\\tde#= \t\n\"{é"))).Draw(t, "value") + "."
		got, err := Parse([]byte("A='"+want+"'"), anything)
		if ambiguous := strings.Contains(want, `\\`); (err != nil) != ambiguous || !ambiguous && got["A"] != want {
			t.Fatalf("got %q, %v", got, err)
		}
	})
}

func TestAValueThatToolsReadDifferentlyIsRefused(t *testing.T) {
	for _, line := range []string{
		"B=`hunter2`", "B=hunter2#x", "B=#hunter2", "B= #hunter2", `B="hunter2"#x`, "B=hunter2\u00a0", "B=\"hunter2\rx\"",
		`B="hunter2\"x"`, `B="hunter2\\x"`, `B="hunter2\tx"`, `B="hunter2\$x"`, `B="hunter2\u00e9"`, `B="hunter2\\n"`, "B=\"hunter2\\\nx\"",
		`B='hunter2\\x'`, `B='hunter2\'x'`, `B='hunter2'\''x'`, `B='hunter2'"'"'x'`, `B="hunter2" C="x"`, `B="hunter2"C=x`,
		`B=$'hunter2'`, `B=hunter2\ x`, `B=hunter2"x"`, "B=hunter2\\\nC=x", "B=hunter2${A}", `B="hunter2$A"`,
		"export B=hunter2 C=x", "export B=hunter2;", `export B="hunter2\n"`, "export B=~/hunter2", `export B="$(cat hunter2)"`,
	} {
		got, err := Parse([]byte("A=1\n"+line+"\n"), anything)
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %q, %v", line, got, err)
		}
	}
}

func TestWrappedBase64NeverBecomesAName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := make([]byte, rapid.IntRange(66, 200).Draw(t, "bytes"))
		_, _ = rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}).Read(key)
		width, file := rapid.SampledFrom([]int{64, 76}).Draw(t, "width"), "KEY="
		var last string
		for line := range slices.Chunk([]byte(base64.StdEncoding.EncodeToString(key)), width) {
			file, last = file+string(line)+"\n", string(line)
		}
		// A line such as ABC= is an empty setting for all that anyone can tell. It is no secret, since none may be empty.
		emptySetting := strings.Count(last, "=") == 1 && last == strings.ToUpper(last)
		if got, err := Parse([]byte(file), anything); err == nil && !emptySetting {
			t.Fatalf("%q gives %q", file, got)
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
		"A=1\nB=\"x\"hunter2\nC=3":        "follows its closing quote",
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
