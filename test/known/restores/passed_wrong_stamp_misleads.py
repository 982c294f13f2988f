#!/usr/bin/env python3
# history.md: --at makes a cell "as it was then". One write is stamped five minutes ahead, and the restore comes after those have passed.
# That needs a wrong clock and a long wait, so this adds a test to those of the node, which run in simulated time.
import json, os, re, subprocess, sys, tempfile
with tempfile.NamedTemporaryFile('w', suffix='.json') as overlay:
    json.dump({'Replace': {os.path.abspath('internal/node/restore/known_test.go'): os.path.dirname(os.path.abspath(__file__)) + '/passed_wrong_stamp.go.txt'}}, overlay); overlay.flush()
    ran = subprocess.run(['go', 'test', '-vet=off', '-overlay', overlay.name, '-run', 'TestKnownPassedWrongStamp', './internal/node/restore'], capture_output=True, text=True)
shown = re.search('VERDICT (.*)', ran.stdout)
assert shown or ran.returncode == 0, ran.stdout + ran.stderr
print('FAIL ' + shown[1] if shown else 'PASS the cell is as it was'); sys.exit(ran.returncode)
