#!/usr/bin/env python3
# Release 2 differs only on one cell's odd row, and is held. The row is mended, or the cell deleted or purged, and fresh requests follow.
# The program now does the same on every cell, so when it is released again (a secret is set) it must pass.
# CASES: KIND-FIX, with KIND timer, route, migration, unique (a new unique index meets duplicates) or idle (the same, in a cell with no request's sample) and FIX exec, delete, purge or cancel (mends, and cancels the timer). A fleet for each.
# CONTROL=1 has no odd row.
from rig import *
cases = os.environ.get('CASES', 'timer-exec timer-delete timer-cancel route-exec route-delete migration-exec').split()
R = {'watch': '1s', 'rehearse': '3s'}; c = Cluster(); p = app(name='kept'); J = 'UPDATE log SET n = n + 1'; B = ", id = replace(id, 'legacy', '')"
def result(f, n):
    def look():
        t = state(c, f)
        return 'passed' if f'release {n} Ready' in t else 'held' if 'is bad' in t and f'release {n} is bad' in t or f'release {n} Paused' in t and ('rollout accept' in t or 'sluice rollback' in t) else None
    return until(look, 60, .4) or 'hung'
def case(f):
    kind, fix = f.split('-'); env = {'JOB': J, 'TIMERJOB': J}; c.fleet(p, name=f, nodes=1, rollout=R, env=env); cells = ['u0', 'u1', 'u2']
    post = lambda path: c.post(path, fleet=f)
    def use(xs):
        for x in xs: post(f'/{x}/add?id=t'); kind == 'route' and post(f'/{x}/job')
    post('/odd/add?id=' + ('modern' if CONTROL else 'legacy'))
    if kind in ('unique', 'idle') and not CONTROL: c.cli('cell', 'exec', f, 'odd', 'INSERT INTO blobs VALUES (1, 7), (2, 7)')
    if kind == 'timer':
        for x in cells + ['odd']: post(f'/{x}/timer?id=digest&n=86400000')
    use(['odd'] * (kind != 'idle') + cells)
    def mend():
        if fix in ('exec', 'cancel'): c.cli('cell', 'exec', f, 'odd', "DELETE FROM blobs WHERE k = 2" if kind in ('unique', 'idle') else "UPDATE log SET id = 'modern' WHERE id = 'legacy'")
        else: c.cli('cell', 'delete', f, 'odd', '--yes', *(['--purge', '--wait'] if fix == 'purge' else []))
        if fix == 'cancel': post('/odd/cancel?id=digest')
        for _ in range(8):
            time.sleep(1.1); use(cells + ['u3', 'u4'] + ['odd'] * (fix in ('exec', 'cancel')))
            if kind == 'timer':
                for x in cells + ['u3', 'u4']: post(f'/{x}/timer?id=digest&n=86400000')
    c.apply(name=f, nodes=1, rollout=R, env=env | {'timer': {'TIMERJOB': J + B}, 'route': {'JOB': J + B}, 'migration': {'MIGRATIONS': "DELETE FROM log WHERE id = 'legacy'"}}.get(kind, {'MIGRATIONS': 'CREATE UNIQUE INDEX one ON blobs(data)'}))
    how = result(f, 2)
    if CONTROL: return how
    assert how == 'held', (f, how); mend()
    for n in 3, 4:
        c.cli('secret', 'set', f, 'MAIL_KEY', *['--force'] * (kind in ('unique', 'idle')), stdin=f'another-key-012345678{n}'); how = result(f, n); say(f, n, how, '' if how == 'passed' else state(c, f))
        if how == 'passed': break
    return how
got = dict(zip(cases, pmap(case, cases, 5))); verdict(set(got.values()) == {'passed'}, str(got))
