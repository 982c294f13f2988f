package fleet

import (
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

const smallest = "name: notes\nnodes: {min: 4, max: 4}\n"

func mustParse(t *testing.T, text string) File {
	t.Helper()
	file, err := ParseFile([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func asUTF16(text string) string {
	encoded := []byte("\xff\xfe")
	for _, unit := range utf16.Encode([]rune(text)) {
		encoded = append(encoded, byte(unit), byte(unit>>8))
	}
	return string(encoded)
}

func TestParseFileReadsEverySpelling(t *testing.T) {
	want := File{Name: "notes", Spec: DefaultSpec(), Limits: DefaultLimits(), StrictReads: true, ReadsUnsaid: true}
	want.Nodes = Nodes{4, 4}
	for name, text := range map[string]string{
		"smallest":         smallest,
		"from Notepad":     "\ufeff" + strings.ReplaceAll(smallest, "\n", "\r\n"),
		"from PowerShell":  asUTF16(smallest),
		"JSON":             `{"name": "notes", "nodes": {"min": 4, "max": 4}}`,
		"document markers": "# Notes\n---\n" + smallest + "---\n",
		"quoted numbers":   "name: 'notes'\nnodes:\n    min: \"4\"\n    max: 4.0",
		"one number":       "name: notes\nnodes: 4",
		"no max":           "name: notes\nnodes: {min: 4}",
		"empty sections":   smallest + "rollout:\n#  watch: 1s\nenv:\n",
		"bare zeros":       smallest + "limits: {storage: 0}\nrollout: {bytesPerSecond: 0}",
		"alias":            "name: notes\nnodes: {min: &n 4, max: *n}",
	} {
		t.Run(name, func(t *testing.T) {
			if got := mustParse(t, text); !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestParseFileReadsJSONAsJSON(t *testing.T) {
	const text = "{\n\t\"name\": \"notes\",\n\t\"env\": " +
		`{"URL": "https:\/\/example.com", "MOOD": "\ud83d\ude00", "VERSION": 1.10, "ON": true, "NULL": "null", "ODD": "\ufffd", "RAW": "a` + "\u0085 \u007fb\"}\n}"
	want := map[string]string{
		"URL": "https://example.com", "MOOD": "😀", "VERSION": "1.10", "ON": "true", "NULL": "null", "ODD": "\ufffd", "RAW": "a\u0085 \u007fb",
	}
	for _, saved := range []string{text, "\ufeff" + text, asUTF16(text)} {
		if got := mustParse(t, saved).Env; !maps.Equal(got, want) {
			t.Errorf("got %q", got)
		}
	}
}

func TestParseFileReadsUnits(t *testing.T) {
	file := mustParse(t, smallest+`
rollout:
  watch: 3s
  stages: [10%, {percent: 50%, watch: 0, manual: yes}]
  bytesPerSecond: 1.5 GB
  thresholds: {errorRate: 0.5%}
autoscale: {cpu: 50 %}
previews: {maxTTL: 7d}
limits: {memory: 512Mi}
env: {VERSION: 1.10, ZIP: 00713, DEBUG: no, EMPTY: ""}
`)
	got := []any{file.Rollout.Stages, file.Rollout.BytesPerSecond, file.Rollout.Thresholds.ErrorRate, file.Autoscale.CPU, file.Previews.MaxTTL, file.Limits.Memory, file.Env}
	want := []any{
		[]Stage{{"", 10, 3 * time.Second, false}, {"", 50, 0, true}},
		Bytes(1.5e9), Share(0.005), Share(0.5), 7 * 24 * time.Hour, Bytes(512 << 20),
		map[string]string{"VERSION": "1.10", "ZIP": "00713", "DEBUG": "no", "EMPTY": ""},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestARolloutsSettingsHaveDefaults(t *testing.T) {
	type settings struct {
		Pace
		rehearse time.Duration
		writes   bool
		canary   Share
		checks   []Check
	}
	of := func(p Policy) settings { return settings{p.Pace, p.Rehearse, p.RehearseWrites, p.Canary, p.Checks} }
	stored := func(text string) (p Policy) {
		if err := json.Unmarshal([]byte(text), &p); err != nil {
			t.Fatal(err)
		}
		return p
	}
	usual := Pace{Width: 1, Widens: true}
	for text, want := range map[string]settings{
		"{}":                        {usual, 5 * time.Second, false, 0.02, nil},
		"{watch: 2s, step: 3}":      {Pace{Width: 3}, 2 * time.Second, false, 0.02, nil},
		"{watch: 0s, step: Auto}":   {Pace{Width: 1, Widens: true}, 0, false, 0.02, nil},
		"{step: 25%}":               {Pace{Width: 1, Share: 0.25}, 5 * time.Second, false, 0.02, nil},
		"{step: 1}":                 {Pace{Width: 1}, 5 * time.Second, false, 0.02, nil},
		"{rehearse: 0s}":            {usual, 0, false, 0.02, nil},
		"{watch: 0s, rehearse: 1m}": {usual, time.Minute, false, 0.02, nil},
		"{rehearseWrites: true, canary: 0.5%, checks: ['https://example.com/ok?a=b']}": {
			usual, 5 * time.Second, true, 0.005, []Check{{URL: "https://example.com/ok?a=b"}},
		},
	} {
		policy := mustParse(t, smallest+"rollout: "+text).Rollout
		encoded, _ := json.Marshal(policy)
		if !reflect.DeepEqual(of(policy), want) || !reflect.DeepEqual(stored(string(encoded)), policy) {
			t.Errorf("%s: got %+v, stored as %s", text, of(policy), encoded)
		}
	}
	for text, want := range map[string]settings{
		`{"watch":10000000000,"step":2}`: {Pace{Width: 2}, 5 * time.Second, false, 0.02, nil},
		`{"watch":0,"step":1}`:           {Pace{Width: 1}, 0, false, 0.02, nil},
	} {
		if got := of(stored(text)); !reflect.DeepEqual(got, want) {
			t.Errorf("a record with %s: got %+v", text, got)
		}
	}
}

var badFiles = map[string]string{
	smallest + "rollout: {step: fast}":               "line 3: rollout.step: want a whole number of nodes, a share of them",
	smallest + "rollout: {step: 0%}":                 "line 3: rollout.step: want a whole number of nodes, a share of them above 0%",
	smallest + "rollout: {step: 101%}":               "line 3: rollout.step: want a whole number of nodes, a share of them above 0% and up to 100%",
	smallest + "rollout: {step: 0.5}":                "line 3: rollout.step: want a whole number of nodes, a share of them",
	smallest + "rollout: {step: 0}":                  "line 3: rollout.step: want at least 1",
	smallest + "rollout: {step: {auto: true}}":       "line 3: rollout.step: want a single value",
	smallest + "rollout: {canary: 0%}":               "line 3: rollout.canary: want more than zero",
	smallest + "rollout: {canary: 2}":                "line 3: rollout.canary: want a share",
	smallest + "rollout: {rehearse: true}":           "line 3: rollout.rehearse: want a time",
	smallest + "rollout: {checks: 'http://a'}":       "line 3: rollout.checks: want a list",
	smallest + "rollout: {checks: [/health]}":        "line 3: rollout.checks[0]: want a URL that begins",
	smallest + "rollout: {checks: ['http://a:b@c']}": "line 3: rollout.checks[0]: want a URL with no user",

	"":                            "the file is empty",
	"notes":                       `want lines of the form "key: value"`,
	"nodes: 2":                    "name: the fleet needs a name",
	"name: My_App":                "line 1: name: want 1 to 63 lower-case",
	"name: pr.notes":              "line 1: name: want 1 to 63 lower-case",
	"name: a\nnodes:\n\tmin: 1":   "not tabs",
	"name: a\nnodes:\n  mni: 1":   "line 3: nodes.mni: unknown key: the keys here are max, min",
	"name: a\nnodes: {min: 2.5}":  `line 2: nodes.min: want a whole number that is not negative, not "2.5"`,
	"name: a\nnodes: {min: 0}":    "line 2: nodes.min: want at least 1",
	"name: a\nnodes: {min:}":      "line 2: nodes.min",
	"name: a\nnodes: 5000":        "line 2: nodes.max: want at most 4096",
	"name: a\nnodes: [1, 2]":      `line 2: nodes: want lines of the form`,
	"name:\u00a0a\nnodes: 2":      "line 1 has a no-break space",
	"```yaml\nname: a\n```":       "line 1 is a Markdown fence",
	"{\n// a\n\"name\": \"a\"}":   "line 2: a comment begins with #",
	"name: a\nname: b":            "line 2: name: already set on line 1",
	smallest + "---\n" + smallest: "a second document",

	"name: a\nnodes:\n min: 4\n max: 2":                 "line 4: nodes.max: want at least nodes.min, which is 4",
	smallest + "rollout: {watch: 10}":                   "line 3: rollout.watch: want a time with its unit",
	smallest + "rollout: {watch: -1s}":                  "line 3: rollout.watch: want a time with its unit",
	smallest + "rollout: {stages: [50%, 10%]}":          "line 3: rollout.stages[1]: want a share above 50%",
	smallest + "autoscale: {cpu: 60}":                   "line 3: autoscale.cpu: want a share",
	smallest + "limits: {memory: 512}":                  "line 3: limits.memory: want a size with its unit",
	smallest + "limits: {memory: 512kB}":                "line 3: limits.memory: want at least 64MiB",
	smallest + "limits: {storage: 50}":                  "line 3: limits.storage: want a size with its unit",
	smallest + "limits: {storage: 50B}":                 "line 3: limits.storage: want at least 64KiB",
	smallest + "limits: {storage: 0.5B}":                "line 3: limits.storage: want a size",
	smallest + "limits: {body: 1024}":                   "line 3: limits.body: want a size with its unit",
	smallest + "previews: {storage: 100000}":            "line 3: previews.storage: want a size with its unit",
	smallest + "rollout: {bytesPerSecond: 500}":         "line 3: rollout.bytesPerSecond: want at least 64KiB",
	smallest + "rollout: {canary: 0.5}":                 "line 3: rollout.canary: want a share",
	smallest + "rollout: {thresholds: {errorRate: .1}}": "line 3: rollout.thresholds.errorRate: want a share",
	smallest + "history: 24m":                           "line 3: history: 24m is 24 minutes",
	smallest + "history: 6m":                            "line 3: history: 6m is 6 minutes: write 360s for that, or 180d for 6 months",
	smallest + "previews: {maxTTL: 1m}":                 "line 3: previews.maxTTL: 1m is",
	smallest + "env: {<<: text}":                        "line 3: env.<<: want a mapping to merge",
	smallest + "env: {<<: {A: a}, <<: {B: b}}":          "line 3: env.<<: already set on line 3",
	smallest + "env: {'<<': {A: a}}":                    "line 3: env.<<: want a single value",
	smallest + "limits:\n  <<: {memroy: 1GB}":           "line 4: limits.memroy: unknown key",
	smallest + "limits: {memory: '1,5GB'}":              "line 3: limits.memory: want a size",
	smallest + "env: {SLUICE_X: 1}":                     "line 3: env.SLUICE_X: names that begin",
	smallest + "env: {A: null}":                         "line 3: env.A: null means no value",
	smallest + "env:\n  A: !b c":                        "line 4: env.A: a value that begins with ! must be in quotes",
	smallest + "autoscale: {cells: 100.000}":            "line 3: autoscale.cells: want a whole number with no point",
	smallest + "rollout: {thresholds: {errorRate: 1}}":  "line 3: rollout.thresholds.errorRate: want a share",
	`{"name": null}`:                                    "line 1: name: null means no value",
	smallest + "limits: {cell: 18GB}":                   "line 3: limits.cell: want at most 16GiB",
	smallest + "env: {A: [1]}":                          "line 3: env.A: want a single value",

	"{\"name\": \"a\",\n\"env\": {\"A\": \"\\/\"},\n\"nodes\":\n{\"mni\": 1}}": "line 4: nodes.mni: unknown key",
	"{\"name\": \"a\",\n\"name\": \"\\/\"}":                                    "line 2: name: already set on line 1",
	`{"name": "a", "env": {"A": "\ud83d"}}`:                                    "line 1: a string has half of a surrogate pair",
	"{\"name\": \"a\", \"env\": {\"A\": \"caf\xe9\"}}":                         "UTF-8",
}

func TestParseFileNamesTheLineOfAMistake(t *testing.T) {
	for text, want := range badFiles {
		if _, err := ParseFile([]byte(text)); !errors.As(err, new(InvalidError)) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(smallest + "rollout: {stages: [&a 10%, *a]}\nenv: &e {A: *e}")
	for text := range badFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		file, err := ParseFile([]byte(text))
		if err != nil {
			if !errors.As(err, new(InvalidError)) {
				t.Fatalf("%v is not an InvalidError", err)
			}
			return
		}
		file.Env = nil
		if _, err := (Fleet{}).Apply(file, "id", time.Time{}); err != nil {
			t.Fatalf("the file was read, and cannot be applied: %v", err)
		}
	})
}
