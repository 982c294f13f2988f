#!/usr/bin/env python3
# K3.6. The parent sets its session's cookie with a Domain, and the user then opens a preview, whose name lies under the parent's.
# The preview's code must not get that session. curl's cookie jar stands for the browser's. CONTROL=1 sets the cookie without a Domain.
from rig import *
c, program = Cluster(hosts=1), app(name='session'); c.fleet(program, nodes=1, env={} if CONTROL else {'DOMAIN': 'bank.localhost'})
c.cli('preview', 'create', 'bank', 'pr-1', program)
def visit(host, path, *more):
    return subprocess.run(['curl', '-fsS', '-m', '60', '--noproxy', '*', '--resolve', f'{host}:{c.base}:127.0.0.1', '-b', TMP + '/jar', '-c', TMP + '/jar', *more, f'http://{host}:{c.base}/alice/{path}'], check=True, stdout=subprocess.PIPE, text=True).stdout
assert until(lambda: c.req('GET', '/alice/cookies', fleet='pr-1.bank')[0] == 200, 60, .5), 'the preview does not serve'
visit('bank.localhost', 'login', '-d', ''); assert 'alices-session' in visit('bank.localhost', 'cookies')
got = visit('pr-1.bank.localhost', 'cookies')
verdict('alices-session' not in got, f"the preview's code got the cookies {got!r}")
