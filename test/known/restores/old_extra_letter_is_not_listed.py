#!/usr/bin/env python3
# After two restores and an undo, a letter from before the history is extra, and is not listed. A real history takes a day to expire,
# so this runs the model of mail, whose timeline 7000 shows it. CONTROL=1 runs only the first 500.
import os, subprocess, sys
seeds = '500' if os.environ.get('CONTROL') == '1' else '7001'
r = subprocess.run(['go', 'test', '-count', '1', '-run', '^TestSpansThatCellsHaveForgottenAreNeitherDeliveredNorListed$', './internal/protocol/letters', '-seeds', seeds], capture_output=True, text=True)
print(r.stdout[-2000:], r.stderr); unlisted = 'is extra, and the restore named' in r.stdout
assert unlisted or not r.returncode
print('FAIL a restore did not list a letter that it left extra' if unlisted else 'PASS every extra letter was listed'); sys.exit(unlisted)
