#!/usr/bin/env python3
# A host's clock is a day ahead for a moment, in which cells start a task, or send a letter that fails once. The nodes then die.
# With all clocks right again, ErrTaskLost and the letters must come soon. CONTROL=1 makes the clock wrong by 2 s only.
from netrig import *
from clocks import Clocks
c = Net(hosts=1); clocks = Clocks(c); hold = TMP + '/hold'; c.fleet(nodes=1, env={'HOLD_MAIL': hold}); N = 5
def op(cell, query): assert c.req('POST', f'/{cell}/op?id=x&{query}')[0] == 200
came = lambda prefix, kind: sum(c.js('cell', 'query', 'bank', f'{prefix}{i}', f"SELECT count(*) FROM journal WHERE kind = '{kind}'")['rows'][0][0] for i in range(N))
for i in range(N): op(f'r{i}', 'kind=add')
open(hold, 'w'); clocks.set('host1', 2 if CONTROL else 86400)
for i in range(N): op(f't{i}', 'kind=task&n=100000&parts=0'); op(f's{i}', f'kind=mail&n=1&to=r{i}')
time.sleep(.7); clocks.set('host1', 0); os.remove(hold); time.sleep(2); [c.signal(p, 9) for _, p, _ in c.nodes()]; time.sleep(5)
until(lambda: came('t', 'lost') == came('r', 'got') == N, 45, 3); lost, got = came('t', 'lost'), came('r', 'got')
verdict(lost == got == N, f'after 50 s, {lost} of {N} cells have had ErrTaskLost, and {got} of {N} their letter')
