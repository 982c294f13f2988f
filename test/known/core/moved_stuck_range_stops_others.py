#!/usr/bin/env python3
# The store fails one range's packs, and a deploy moves it. It then gets writes of 400 kB. Other ranges must go on, and the status must name it.
import os, runpy
for k, v in dict(FAULT='packs', FIRST='0', MOVE='1').items(): os.environ.setdefault(k, v)
runpy.run_path(os.path.dirname(os.path.abspath(__file__)) + '/stuck_range_stops_others.py')
