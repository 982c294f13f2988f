#!/usr/bin/env python3
# A letter whose receipt was lost must not reach its deleted recipient again. That takes 11 minutes, so this runs a Go test on virtual time.
import json, os, subprocess, sys, tempfile
source = os.path.dirname(os.path.abspath(__file__)) + '/late_letter.go.txt'
with tempfile.NamedTemporaryFile('w', suffix='.json') as overlay:
    json.dump({'Replace': {os.path.abspath('internal/node/mail/late_letter_test.go'): source}}, overlay); overlay.flush()
    r = subprocess.run(['go', 'test', '-overlay', overlay.name, '-vet=off', '-run', 'ALateRepeatOfALetter', './internal/node/mail'], capture_output=True, text=True)
print('FAIL' if r.returncode else 'PASS', ' '.join((r.stdout + r.stderr).split())[:300]); sys.exit(r.returncode)
