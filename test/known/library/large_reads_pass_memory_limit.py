#!/usr/bin/env python3
# Many requests that each read a large value must not take a node past limits.memory (J21). CONTROL=1: they come two at a time.
from rig import *
app = gobuild('own', '''package main
import ("io"; "net/http"; "sluice.dev/sluice")
func main() { sluice.Main(sluice.App{Migrations: []string{"CREATE TABLE t (v)"}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	tx := sluice.Tx(r.Context()); var b []byte; var err error
	if r.Method == "POST" { b, _ = io.ReadAll(r.Body); _, err = tx.Exec("INSERT INTO t VALUES (?)", b); b = nil } else { err = tx.QueryRow("SELECT v FROM t").Scan(&b) }
	if err != nil { http.Error(w, err.Error(), 500) }
	w.Write(b)
})}) }''')
MEM, MB, N = 512, 20, 32
c = Cluster(26200, '--hosts', '1'); c.apply('bank', nodes={'min': 1, 'max': 1}, limits={'memory': f'{MEM}MiB', 'cores': 4}); c.cli('deploy', 'bank', app, '--timeout', '120s')
value = os.urandom(MB << 20)
for i in range(N): assert c.req('POST', f'/c{i}/', value)[0] == 200
pid = c.nodes()[0]['pid']; before = rss(pid, 'VmHWM')
def read(i): s, b, _ = c.req('GET', f'/c{i % N}/'); return s if s != 200 else b == value
got = collections.Counter(pmap(read, range(3 * N), 2 if CONTROL else N))
peak = rss(pid, 'VmHWM')
verdict(0 < peak <= MEM, f'the node had {before} MiB before the reads and {peak} during them, of {MEM}; answers: {dict(got)}')
