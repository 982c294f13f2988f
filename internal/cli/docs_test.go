package cli

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const referencePage = "../../docs/reference.md"

func pages(t *testing.T) map[string]string {
	docs, _ := filepath.Glob("../../docs/*.md")
	top, _ := filepath.Glob("../../*.md")
	texts := map[string]string{}
	for _, path := range append(docs, top...) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		texts[path] = string(text)
	}
	return texts
}

// blocks returns the fenced blocks whose info string matches.
func blocks(page, info string) (bodies []string) {
	for _, match := range regexp.MustCompile("(?ms)^```([^\n]*)\n(.*?)^```$").FindAllStringSubmatch(page, -1) {
		if regexp.MustCompile("^(" + info + ")$").MatchString(match[1]) {
			bodies = append(bodies, match[2])
		}
	}
	return bodies
}

var (
	commandPattern = regexp.MustCompile(`(?m)(?:^|[|&;] |\$ |run \./cmd/|\./)sluice ((?:"[^"\n]*"|'[^'\n]*'|[^|&;<>#\n])*)`)
	wordPattern    = regexp.MustCompile(`(?:"[^"]*"|'[^']*'|\S)+`)
)

// This covers the commands that cannot be run here, such as those for a cluster of real machines.
func TestEveryCommandInTheDocsParses(t *testing.T) {
	for path, page := range pages(t) {
		for _, block := range blocks(page, "|sh|sh run|console") {
			for _, match := range commandPattern.FindAllStringSubmatch(strings.ReplaceAll(block, "\\\n", " "), -1) {
				cmd, rest, err := newRoot().Find(wordPattern.FindAllString(match[1], -1))
				if err == nil {
					cmd.InitDefaultHelpFlag()
					err = cmd.ParseFlags(rest)
				}
				if help, _ := cmd.Flags().GetBool("help"); err == nil && !help {
					err = cmd.ValidateArgs(cmd.Flags().Args())
					if !cmd.Runnable() {
						t.Errorf("%s: sluice %s: no such command", path, match[1])
					}
				}
				if err != nil {
					t.Errorf("%s: sluice %s: %v", path, match[1], err)
				}
			}
		}
	}
}

// A command in a sentence or a table may lack its arguments, so only its name and flags are checked.
func TestEveryCommandThatTheDocsMentionExists(t *testing.T) {
	mention, flagName := regexp.MustCompile("`sluice ([^`]+)`"), regexp.MustCompile(` --([\w-]+)`)
	for path, page := range pages(t) {
		if filepath.Base(path) == "CHANGELOG.md" {
			continue // It also tells of commands that are gone.
		}
		for _, match := range mention.FindAllStringSubmatch(page, -1) {
			root := newRoot()
			root.InitDefaultHelpCmd()
			cmd, rest, err := root.Find(strings.Fields(match[1]))
			if err != nil || cmd.HasSubCommands() && len(rest) > 0 && regexp.MustCompile(`^[a-z]`).MatchString(rest[0]) {
				t.Errorf("%s: %s: no such command", path, match[0])
			}
			for _, flag := range flagName.FindAllStringSubmatch(match[1], -1) {
				if cmd.Flag(flag[1]) == nil {
					t.Errorf("%s: %s: no flag --%s", path, match[0], flag[1])
				}
			}
		}
	}
}

func TestEveryFleetFileInTheDocsParses(t *testing.T) {
	for path, page := range pages(t) {
		for _, block := range blocks(page, "yaml") {
			if regexp.MustCompile(`^(nodes|rollout|autoscale|previews|limits|env):`).MatchString(block) {
				block = "name: notes\n" + block
			}
			if _, err := fleet.ParseFile([]byte(block)); err != nil && strings.HasPrefix(block, "name:") {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestTheReferenceIsComplete(t *testing.T) {
	page := pages(t)[referencePage]
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if !strings.Contains(page, "`"+cmd.CommandPath()) {
			t.Errorf("%s is missing", cmd.CommandPath())
		}
		if cmd.GroupID == clusterGroup || cmd.GroupID == benchGroup {
			return // They have pages of their own.
		}
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(page, "`--"+flag.Name) {
				t.Errorf("--%s of %s is missing", flag.Name, cmd.CommandPath())
			}
		})
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRoot())

	whole := blocks(page, "yaml")[0]
	stated, _ := fleet.ParseFile([]byte(whole))
	if stated.Rollout.Stages = nil; len(stated.Rollout.Checks) == 0 {
		stated.Rollout.Checks = nil
	}
	stated.ReadsUnsaid = true
	if defaults, _ := fleet.ParseFile([]byte("name: notes")); !reflect.DeepEqual(stated, defaults) {
		t.Errorf("the defaults are\n%+v, and the page says\n%+v", defaults, stated)
	}
	for sections := []reflect.Type{reflect.TypeFor[fleet.File]()}; len(sections) > 0; sections = sections[1:] {
		for field := range sections[0].Fields() {
			if field.Type.Kind() == reflect.Struct {
				sections = append(sections, field.Type)
			} else if key := field.Tag.Get("yaml"); key != "-" && !strings.Contains(whole, key+":") {
				t.Errorf("the key %s is missing", field.Tag.Get("yaml"))
			}
		}
	}
}

// The test's own program and cluster stand in for the lines that install and start them.
func TestTheReadmeGetsAnAppRunning(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	c := testcluster.Start(t, rig.Options{})
	block := blocks(pages(t)["../../README.md"], "sh")[1]
	output := runShell(t, c, t.TempDir(), regexp.MustCompile(`(?m)^(go install|sluice up) .*`).ReplaceAllString(block, ""))
	if promised := block[strings.LastIndex(block, "# ")+2:]; !strings.HasSuffix(output, promised) {
		t.Errorf("the README promises %s and its commands print\n%s", promised, output)
	}
}

func runShell(t *testing.T, c *testcluster.Cluster, dir, script string) string {
	t.Helper()
	shell := exec.CommandContext(c.Context(), "bash", "-euxo", "pipefail", "-c", strings.ReplaceAll(script, ":8080", ":"+gatewayPort(c)))
	var trace strings.Builder
	shell.Dir, shell.Env, shell.Stderr = dir, append(os.Environ(), userEnv(t, c)...), &trace
	output, err := shell.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, &trace, output)
	}
	return string(output)
}

func TestEveryLinkInTheDocsLeadsSomewhere(t *testing.T) {
	link, heading, punctuation := regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`), regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\w -]`)
	all := pages(t)
	for path, page := range all {
		for _, match := range link.FindAllStringSubmatch(page, -1) {
			target := filepath.Join(filepath.Dir(path), cmp.Or(match[1], filepath.Base(path)))
			_, err := os.Stat(target)
			if err != nil || match[2] != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(all[target], -1), func(h []string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == match[2]
			}) {
				t.Errorf("%s: [%s leads nowhere", path, match[0])
			}
		}
	}
}

// A block marked "sh run" is run, after those above it on its page, in a copy of the
// source tree, on a cluster whose fleet "notes" serves the example app.
func TestRunTheCommandsInTheDocs(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs " + tool)
		}
	}
	c := testcluster.Start(t, rig.Options{})
	dir := t.TempDir()
	c.Must(os.CopyFS(dir, sluice.Source()))
	for _, page := range pages(t) {
		script := strings.Join(blocks(page, "sh run"), "")
		if script == "" || strings.Contains(script, "preview create") && cannotConfine(c) {
			continue
		}
		c.ServeNotes(2)
		runShell(t, c, dir, script)
		c.Run("fleet", "delete", "notes", "--yes", "--wait")
	}
}
