#!/usr/bin/env python3
# The store fails one range's packs, and 16 clients keep saving 3 MB to cells there. Other ranges' large writes must go on, and the status must name the range.
import os, runpy
for k, v in dict(FAULT='packs', FIRST='0', MORE='3000000', WRITERS='16').items(): os.environ.setdefault(k, v)
runpy.run_path(os.path.dirname(os.path.abspath(__file__)) + '/stuck_range_stops_others.py')
