#!/usr/bin/env python3
# An app that has another database/sql driver named "sqlite3", as GORM's default is, must start (M5). CONTROL=1: the driver has another name.
from rig import *
app = gobuild('own', '''package main
import ("database/sql"; "database/sql/driver"; _ "sluice.dev/sluice")
type other struct{ driver.Driver }
func main() { sql.Register("%s", other{}) }''' % ('other' if CONTROL else 'sqlite3'))
r = subprocess.run([app], capture_output=True, text=True)
verdict(r.returncode == 0, f'the program exits {r.returncode}: {r.stderr.splitlines()[:1]}')
