#!/usr/bin/env python3
# A node is paused with all its clocks, and nothing that it is sent afterwards shows the pause, as when its gateway shares its machine.
# No signal stops a real process's clocks, so this runs the engine in the simulation. With CONTROL=1 the wall clock shows the pause.
import json, os, subprocess, sys, tempfile
TEST = '''package sim

import (
	"testing"
	"time"
)

func TestAPauseOfAllClocks(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Suspend(12 * time.Second)
		s.a.StepWall(-%d * time.Second)
		s.must(s.wait(s.recover(s.a, s.b)))
		s.writeMany(s.b, 3)
		if s.wait(s.read(s.a)) == nil {
			t.Error("the resumed node answered a read")
		}
	})
}
''' % (0 if os.environ.get('CONTROL') == '1' else 12)
with tempfile.TemporaryDirectory() as d:
    open(d + '/test.go', 'w').write(TEST); json.dump({'Replace': {'internal/sim/allclocks_test.go': d + '/test.go'}}, open(d + '/overlay.json', 'w'))
    r = subprocess.run(['go', 'test', '-overlay', d + '/overlay.json', '-count', '1', '-run', '^TestAPauseOfAllClocks$', './internal/sim'], capture_output=True, text=True)
print(r.stdout, r.stderr); stale = 'the resumed node answered a read' in r.stdout
assert stale or not r.returncode
print('FAIL the resumed node answered a read, without the writes of its successor' if stale else 'PASS the resumed node answered no read'); sys.exit(stale)
