#!/usr/bin/env python3
# Job b deploys to a preview. Job c has other migrations, and --reset. Job b is retried, with its key (N71). CONTROL=1: c's migrations follow on from b's.
from rig import *
def job(key, *tables):
    app = gobuild('job-' + key, '''package main
import ("fmt"; "net/http"; "sluice.dev/sluice")
func main() { sluice.Main(sluice.App{Migrations: []string{%s}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "%s") })}) }''' % (
        ', '.join(f'"CREATE TABLE {t} (a)"' for t in tables), key))
    return lambda: c.cli('preview', 'create', 'bank', 'p', app, '--key', key, '--reset', ok=False).returncode
first, second = job('b', 'x'), job('c', *['x'] * CONTROL, 'y')
c = Cluster(26320, '--hosts', '1'); c.fleet(nodes=1)
assert (first(), second()) == (0, 0)
code = first(); serves = c.req('GET', '/a/', fleet='p.bank')[1].decode()
verdict(serves == 'c', f'the retry of job b exited {code}, and the preview serves job {serves}')
