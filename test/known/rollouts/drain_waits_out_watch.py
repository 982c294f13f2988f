#!/usr/bin/env python3
# A host with a node of the old release is drained while the canary is watched. The drain must not wait for the watch. CONTROL=1: the rollout is paused.
from lib import *
c = start(25650, nodes=4, flags=('--hosts', '3'), rollout={'watch': '5m', 'rehearse': '0s'}); reads = Traffic(c)
c.cli('deploy', 'bank', prog('v2')); assert until(lambda: 'watch_over' in status(c).get('reason', ''), 60), brief(c)
if CONTROL: c.cli('rollout', 'pause', 'bank')
host = next(n['host'] for n in c.nodes() if n['release'] == 1)
r = c.cli('drain', host, '--timeout', '25s', ok=False); say(brief(c), r.stderr[-300:])
verdict(not r.returncode, f'the drain of {host} exits {r.returncode}')
