#!/usr/bin/env python3
# erasure.md: an upload "that lands after eleven minutes ... is deleted within the hour."
# That takes too long for real processes, so this adds a test to the simulation: a part lands after the purge's last sweep, among those that a lost catalog hides.
import json, os, re, subprocess, sys, tempfile
with tempfile.NamedTemporaryFile('w', suffix='.json') as overlay:
    json.dump({'Replace': {os.path.abspath('internal/sim/known_test.go'): os.path.dirname(os.path.abspath(__file__)) + '/hidden_late_part.go.txt'}}, overlay); overlay.flush()
    ran = subprocess.run(['go', 'test', '-vet=off', '-overlay', overlay.name, '-run', 'TestKnownHiddenLatePart', './internal/sim'], capture_output=True, text=True)
shown = re.search('VERDICT (.*)', ran.stdout)
assert shown or ran.returncode == 0, ran.stdout + ran.stderr
print('FAIL ' + shown[1] if shown else 'PASS the part is swept'); sys.exit(ran.returncode)
