#!/usr/bin/env python3
# Headers within 64 KiB and 4,096 fields must be served over HTTP/2 (N62). CONTROL=1: over HTTP/1.1.
from downloads import *
port, got = tls_gateway(downloads(26270)), {}
for fields, size in (1, 60000), (1000, 20), (1500, 10), (3000, 1):
    with open(TMP + '/h', 'w') as f: f.write(''.join(f'X{i}: {"a" * size}\n' for i in range(fields)))
    got[fields] = curl(port, '/a/', '--http1.1' if CONTROL else '--http2', '-H', f'@{TMP}/h')
verdict(set(got.values()) == {'200'}, f'the status for each number of fields: {got}')
