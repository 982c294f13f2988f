#!/usr/bin/env python3
# A panic in a Scanner must fail its request at once, as any other panic does. CONTROL=1: the panic is outside Scan.
from rig import *
app = gobuild('own', '''package main
import ("net/http"; "sluice.dev/sluice")
type bad struct{}
func (bad) Scan(any) error { panic("in Scan") }
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/plain" { bad{}.Scan(nil) }
	sluice.Tx(r.Context()).QueryRow("SELECT 1").Scan(bad{})
})}) }''')
c = Cluster(26200, '--hosts', '1'); c.apply('bank', limits={'handler': '10s'}); c.cli('deploy', 'bank', app, '--timeout', '120s')
got = c.req('GET', '/a/plain' if CONTROL else '/a/scan')[:2]
verdict(b'panicked' in got[1], f'the request got {got}')
