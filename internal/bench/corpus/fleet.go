package corpus

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/rig"
)

const (
	fleetName = "tracker"
	// unwatched gets a fleet's past done with quickly.
	unwatched    = "rollout: {watch: 0s}"
	defaultFlaky = 0.01
)

// Merge returns a YAML mapping that has the keys of all the layers, at every depth. A later value replaces an earlier one.
func Merge(layers ...string) (string, error) {
	merged := map[string]any{}
	for _, text := range layers {
		var layer map[string]any
		if err := yaml.Unmarshal([]byte(text), &layer); err != nil {
			return "", fmt.Errorf("the settings %q: %w", text, err)
		}
		overlay(merged, layer)
	}
	text, err := yaml.Marshal(merged)
	return string(text), err
}

func overlay(under, over map[string]any) {
	for key, value := range over {
		below, ok1 := under[key].(map[string]any)
		above, ok2 := value.(map[string]any)
		if ok1 && ok2 {
			overlay(below, above)
		} else {
			under[key] = value
		}
	}
}

func (t *trial) apply(ctx context.Context, last string) error {
	flaky := strconv.FormatFloat(cmp.Or(t.release.Flaky, defaultFlaky), 'f', -1, 64)
	file, err := Merge(
		fmt.Sprintf("{name: %s, nodes: %d, env: {%s: %q, %s: %q}}", fleetName, t.Nodes, catalog.DirectoryVariable, t.directory.URL, catalog.FlakyVariable, flaky),
		t.release.Settings, t.Settings, last)
	if err != nil {
		return err
	}
	return t.cli.Apply(ctx, file)
}

func (t *trial) deploy(ctx context.Context, name string) error {
	return t.cli.Deploy(ctx, fleetName, t.Programs[name], "--wait", "--timeout", t.Patience.String())
}

// rollback overrules a refusal, since what a release leaves behind is measured under the program before it.
func rollback(ctx context.Context, cli rig.CLI, patience time.Duration) error {
	args := []string{"rollback", fleetName, "--wait", "--timeout", patience.String()}
	_, err := cli.Run(ctx, args...)
	if err != nil && strings.Contains(err.Error(), "so nothing was changed") {
		_, err = cli.Run(ctx, append(args, "--force")...)
	}
	return err
}

// Needs lists the programs that a trial of a release deploys.
func Needs(r catalog.Release) []string {
	names := []string{catalog.First, cmp.Or(r.From, catalog.Base), r.Name}
	if r.RolledBack != "" {
		names = append(names, r.RolledBack)
	}
	return names
}

// relic will get two members of one name, which the base release's last migration forbids.
var relic = catalog.Team{Preferences: "{}", Members: []catalog.Member{{Name: "ada"}}}

// seed gives the fleet its past: half of its cells were made two migrations ago, and the cold ones among them have not run since.
func (t *trial) seed(ctx context.Context) error {
	if err := t.apply(ctx, unwatched); err != nil {
		return err
	}
	if err := t.deploy(ctx, catalog.First); err != nil {
		return err
	}
	if err := t.fillAll(ctx, true); err != nil {
		return err
	}
	upgrade := t.deploy
	if t.release.Relic {
		upgrade = t.deployOverRelic
	}
	if err := upgrade(ctx, cmp.Or(t.release.From, catalog.Base)); err != nil {
		return err
	}
	if err := t.fillAll(ctx, false); err != nil {
		return err
	}
	if t.release.RolledBack != "" {
		if err := t.deployAndUndo(ctx); err != nil {
			return err
		}
	}
	return t.apply(ctx, "")
}

func (t *trial) fillAll(ctx context.Context, old bool) error {
	return t.sweep(ctx, func(c *cell) error {
		if c.old != old {
			return nil
		}
		return t.fill(ctx, c)
	})
}

func (t *trial) fill(ctx context.Context, c *cell) error {
	body, err := json.Marshal(c.team)
	if err != nil {
		return err
	}
	return t.ask(ctx, c, http.MethodPost, "/import", string(body), t.Patience).err()
}

// deployOverRelic rolls a release out, and leaves one cell on which its migration fails. The cell is spoiled after its rehearsal.
func (t *trial) deployOverRelic(ctx context.Context, name string) error {
	c := newCell("relic", relic)
	if err := t.fill(ctx, c); err != nil {
		return err
	}
	if err := t.deploy(ctx, name); err != nil {
		return err
	}
	if _, err := t.cli.Run(ctx, "cell", "exec", fleetName, c.name, `INSERT INTO members SELECT * FROM members`); err != nil {
		return err
	}
	if a := t.ask(ctx, c, http.MethodGet, "/ping", "", t.Patience); a.status != http.StatusInternalServerError {
		return fmt.Errorf("the migration of cell %s should fail, and it answered %d", c.name, a.status)
	}
	return nil
}

func (t *trial) deployAndUndo(ctx context.Context) error {
	if err := t.deploy(ctx, t.release.RolledBack); err != nil {
		return err
	}
	err := t.sweep(ctx, func(c *cell) error {
		if !c.warm {
			return nil
		}
		return t.ask(ctx, c, http.MethodGet, "/ping", "", t.Patience).err()
	})
	if err != nil {
		return err
	}
	return rollback(ctx, t.cli, t.Patience)
}
