#!/usr/bin/env python3
# Times that are given as arguments must sort as times, and a text that looks like one must be readable (N53). CONTROL=1: whole seconds, and another text.
from rig import *
app = gobuild('own', '''package main
import ("fmt"; "net/http"; "time"; "sluice.dev/sluice")
type label string
func main() { sluice.Main(sluice.App{Migrations: []string{"CREATE TABLE t (id, at DATETIME, label VARCHAR(64))"}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	tx, midnight := sluice.Tx(r.Context()), time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC); var order string
	unit, _ := time.ParseDuration(r.FormValue("unit"))
	for id, n := range []time.Duration{0, 100, 120, 123, 500, 1000} { tx.Exec("INSERT INTO t VALUES (?, ?, ?)", id, midnight.Add(n*unit), r.FormValue("text")) }
	tx.QueryRow("SELECT group_concat(id ORDER BY at) FROM t").Scan(&order)
	fmt.Fprint(w, order, " ", tx.QueryRow("SELECT label FROM t").Scan(new(label)))
})}) }''')
c = Cluster(26240, '--hosts', '1'); c.apply('bank'); c.cli('deploy', 'bank', app, '--timeout', '120s')
got = c.req('POST', '/a/?unit=1s&text=hello' if CONTROL else '/a/?unit=1ms&text=2027-01-08T05:00:00Z')[1].decode()
verdict(got == '0,1,2,3,4,5 <nil>', f'the order of six rising times, and the error of reading the text: {got}')
