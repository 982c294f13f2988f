package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestTheRecordOfAnyEarlierGiverIsNamedIfItIsLost(t *testing.T) {
	for rollouts := 1; rollouts <= 4; rollouts++ {
		for giver := range rollouts {
			for _, harm := range []string{"missing", "corrupt"} {
				t.Run(fmt.Sprintf("giver %d of %d is %s", giver, rollouts, harm), func(t *testing.T) {
					scenario(t, 2, func(b *testbed) { loseGiversRecord(b, rollouts, giver, harm == "corrupt") })
				})
			}
		}
	}
}

func loseGiversRecord(b *testbed, rollouts, giver int, corrupt bool) {
	b.serve(1, "")
	var keys []string
	for i := range rollouts {
		keys = append(keys, nodelog.StateKey(b.holders()[0].Name))
		b.deploy(fmt.Sprint("good ", i+2), fleet.Options{})
		b.awaitDone("notes", 5*time.Second)
	}
	b.Run(5 * time.Second)
	ctx, data, key, holder := context.Background(), b.truth().Bucket, keys[giver], b.holders()[0]
	sound := testkit.Must(data.Get(ctx, key)).Data
	b.oracle.damageIsExpected = true
	if testkit.Must(0, data.Delete(ctx, key)); corrupt {
		testkit.Must(data.Put(ctx, key, sound[1:], bucket.Condition{}))
	}
	holder.Kill()
	b.Run(20 * time.Second)
	if said := fmt.Sprint(b.status("notes").Problems); !strings.Contains(said, key) || strings.Contains(said, "older copy") {
		b.t.Errorf("without %s, the status says %s", key, said)
	}
	testkit.Must(data.Put(ctx, key, sound, bucket.Condition{}))
	b.awaitRecovery(time.Minute, holder)
}
