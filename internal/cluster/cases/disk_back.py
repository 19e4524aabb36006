#!/usr/bin/env python3
"""While C is down, B is killed and started on an empty directory. Then it stops, and gets its own disk back. Readers must be served.

  disk_back.py [--control]     The control starts B on another empty directory the second time.
"""
import os

os.environ.setdefault("SHARDS", "64")
from lib import *

network('repos = { count = 200, max_records = 200, active = 200 }\ntraffic = [{ rate = 40, for = "20m" }]\n')
a, b, c = cluster("ABC", ["--dead-after", "10s"])
loaded(a, 200)
serves = lambda: a.get("/larkfeed/counts?collection=app.bsky.feed.post", 3)[0] == 200
c.kill()
until("loss of a vote", lambda: set(voters(a)) == {"AB"}, 40)
b.kill(), os.rename(b.dir, b.dir + ".own"), b.start()
until("service on the empty disk", lambda: b.get("/readyz")[0] == 200 and serves(), 60)
time.sleep(5)
b.stop(), b.wipe()
if not CONTROL:
    os.rename(b.dir + ".own", b.dir)
b.start()
if not within(70, lambda: serves() and all(voters(a))):
    bug(f"two nodes of three are up, one with every write, and nothing is served for 70 s: {a.problems()}")
verdict()
