#!/usr/bin/env python3
# The store fails one range's lease, and a second later a handoff of that range and another begins. The other must still take large writes.
# This runs the engine in the simulator, which can place the order in that moment. With CONTROL=1 the handoff begins after ten seconds.
import json, os, subprocess, sys, tempfile
with tempfile.NamedTemporaryFile('w', suffix='.json') as overlay:
    json.dump({'Replace': {os.path.abspath('internal/sim/early_handoff_test.go'): os.path.dirname(os.path.abspath(__file__)) + '/early_handoff_test.go.txt'}}, overlay); overlay.flush()
    r = subprocess.run(['go', 'test', '-overlay', overlay.name, '-vet=off', '-count=1', '-v', '-run', '^TestAnEarlyHandoffHoldsUpNoOtherRange$', './internal/sim'], capture_output=True, text=True)
print(r.stdout[-1500:]); assert '--- PASS' in r.stdout or '--- FAIL' in r.stdout, r.stderr
print("FAIL the other range's write did not succeed" if r.returncode else 'PASS the other range took its write'); sys.exit(r.returncode)
