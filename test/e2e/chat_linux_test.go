package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

var chatFor = flag.Duration("chat-for", 0, "have 20 agents chat for so long, with the default settings for rollouts")

// The AI SDK's chat client follows runs that stream from streamText, call tools and wait for a person. The script has the checks, and prints the stalls.
func TestStockChatsFollowRunsThroughDeploysAndAKill(t *testing.T) {
	tsapp.Versions(t)
	app := tsapp.Copy(t, "chat", "ai", "@ai-sdk", "zod")
	t.Parallel()
	c, rollout := testcluster.Start(t, rig.Options{Hosts: 2}), "watch: 0s, rehearse: 1s, thresholds: {latencySlack: 30s}"
	if *chatFor > 0 {
		rollout = ""
	}
	release := 1
	obey(t, []string{"apps/chat/clients/agents.ts", fmt.Sprint(chatFor.Seconds())}, secureFrontOf(t, c, "chat"), func(what, model string) {
		switch what {
		case "start":
			c.Apply(fmt.Sprintf("name: chat\nnodes: 2\nrollout: {%s}\nenv: {MODEL_URL: %q}\n", rollout, model))
			c.Run("deploy", "chat", app, "--wait")
		case "deploy":
			release++
			tsapp.Edit(t, app, "export default", fmt.Sprintf("console.log(%d);\nexport default", release))
			wait := c.Context()
			if *chatFor > 0 { // The rollout rests at each step for a run's end, and so takes about all of testcluster.Patience.
				wait = t.Context()
			}
			_, err := c.Rig.Run(wait, "deploy", "chat", app, "--wait")
			c.Must(err)
		case "kill":
			holder := c.Do(testcluster.Request{Fleet: "chat", Method: http.MethodGet, Path: "/agent0/"}).Header.Get("Sluice-Node")
			c.Must(nodeNamed(c, holder).Kill(c.Context()))
		}
	})
}
