#!/usr/bin/env python3
# Steady downloads of 30 MiB fill a gateway. One more must be served, or get 503 (N61). CONTROL=1: too few to fill it.
from downloads import *
c, statuses = downloads(26260), []
def download(cell):
    h = http.client.HTTPConnection('127.0.0.1', c.port); h.request('GET', f'/{cell}/?n={30 << 20}', headers={'Host': 'bank.localhost'})
    r = h.getresponse(); statuses.append(r.status)
    while r.read(25000): time.sleep(.1)
count = 8 if CONTROL else 18
for i in range(count): threading.Thread(target=download, args=[f'c{i}'], daemon=True).start(); time.sleep(.5)
while len(statuses) < count and time.time() - T0 < 170: time.sleep(.5)
verdict(len(statuses) == count and set(statuses) <= {200, 503}, f'the statuses of {count} downloads: {dict(collections.Counter(statuses))}')
