#!/usr/bin/env python3
# A handler that leaves rows open after a scan into sql.RawBytes must leave nothing behind (N50). CONTROL=1: it scans into a []byte.
from rig import *
app = gobuild('own', '''package main
import ("database/sql"; "fmt"; "net/http"; "runtime"; "sluice.dev/sluice")
var _ sql.RawBytes
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	rows, _ := sluice.Tx(r.Context()).Query("SELECT 'a'"); rows.Next(); rows.Scan(new(%s))
	fmt.Fprint(w, runtime.NumGoroutine())
})}) }''' % ('[]byte' if CONTROL else 'sql.RawBytes'))
c = Cluster(26200, '--hosts', '1'); c.apply('bank'); c.cli('deploy', 'bank', app, '--timeout', '120s')
counts = [int(c.req('GET', '/a/')[1]) for _ in range(1000)]
verdict(counts[-1] - counts[0] < 500, f'1,000 requests have left {counts[-1] - counts[0]} goroutines')
