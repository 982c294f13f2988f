package alerts

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

var speed = flag.Int("speed", 20, "divides every duration in the alerts and the scrape config; 1 takes half an hour")

func scaled(d time.Duration) time.Duration { return d / time.Duration(*speed) }

var duration = regexp.MustCompile(`\b\d+[sm]\b`)

// hastened returns YAML for Prometheus with every duration scaled.
func hastened(text string) []byte {
	return []byte(duration.ReplaceAllStringFunc(text, func(d string) string {
		return fmt.Sprint(scaled(testkit.Must(time.ParseDuration(d))).Milliseconds(), "ms")
	}))
}

type prometheus struct {
	t   *testing.T
	url string
}

// startPrometheus runs it on the docs' config, and returns once it has scraped every target.
func startPrometheus(t *testing.T, program string, targets []string) prometheus {
	_, config, _ := strings.Cut(read(t, docsFile), "# prometheus.yml\n")
	config, _, _ = strings.Cut(config, "```")
	config = regexp.MustCompile(`targets: \[.*\]`).ReplaceAllString(config, "targets: "+string(testkit.Must(json.Marshal(targets))))
	p := runPrometheus(t, program, map[string][]byte{"prometheus.yml": hastened(config), "alerts.yaml": hastened(read(t, rulesFile))})
	await(p, "every target", func() ([]labels, error) { return p.query("up == 1") }, func(up []labels) bool { return len(up) == len(targets) })
	// It takes five seconds to find its targets, which is long at this speed.
	p.awaitAlert("SluiceNoLeader", "", false)
	return p
}

func runPrometheus(t *testing.T, program string, files map[string][]byte) prometheus {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	addr := testkit.Must(rig.ReserveAddress())
	command := exec.Command(program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+addr)
	command.Dir, command.Env = dir, []string{}
	var output strings.Builder
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, proc.Tied(syscall.SIGKILL)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _, _ = command.Process.Kill(), command.Wait(); t.Failed() {
			testcluster.ShowEnd(t, "Prometheus", output.String())
		}
	})
	return prometheus{t, "http://" + addr}
}

// await outlasts the slowest alert.
func await[T any](p prometheus, what string, look func() (T, error), done func(T) bool) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), scaled(15*time.Minute)+testcluster.Patience)
	defer cancel()
	if _, err := rig.Poll(ctx, look, done); err != nil {
		p.t.Fatalf("waiting for %s: %v", what, err)
	}
}

func get[T any](p prometheus, path string) (T, error) {
	var reply struct{ Data T }
	response, err := http.Get(p.url + "/api/v1/" + path)
	if err != nil {
		return reply.Data, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reply.Data, fmt.Errorf("%s: %s", path, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply.Data, err
}

type labels map[string]string

func (p prometheus) query(expression string) (found []labels, err error) {
	data, err := get[struct{ Result []struct{ Metric labels } }](p, "query?query="+url.QueryEscape(expression))
	for _, series := range data.Result {
		found = append(found, series.Metric)
	}
	return found, err
}

// since returns the series that have matched a selector at any time from then on.
func (p prometheus) since(then time.Time, selector string) []labels {
	return testkit.Must(p.query(fmt.Sprintf("last_over_time(%s[%dms])", selector, time.Since(then).Milliseconds())))
}

// firing returns each firing alert as its name, a colon and its summary.
func (p prometheus) firing() (found []string, err error) {
	data, err := get[struct {
		Alerts []struct {
			State               string
			Labels, Annotations labels
		}
	}](p, "alerts")
	for _, alert := range data.Alerts {
		if alert.State == "firing" {
			found = append(found, alert.Labels["alertname"]+": "+alert.Annotations["summary"])
		}
	}
	return found, err
}

// awaitAlert returns once an alert whose summary has the text is firing, or once none is.
func (p prometheus) awaitAlert(name, text string, want bool) {
	p.t.Helper()
	await(p, fmt.Sprintf("firing=%t of %s about %q", want, name, text), p.firing, func(alerts []string) bool {
		i := slices.IndexFunc(alerts, func(a string) bool { return strings.HasPrefix(a, name+":") && strings.Contains(a, text) })
		if i >= 0 && want {
			p.t.Log(alerts[i])
		}
		return i >= 0 == want
	})
}
