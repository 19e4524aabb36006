#!/usr/bin/env python3
"""BIN=programs old_beside_lost.py [--pair]: one disk is lost, and another is an old one on a machine that has rebooted.

A is cut off, and B's disk is copied. B and C confirm orders. Then C starts empty, and B on the copy, with no seal.
The cluster must wait, and have the orders once C's disk is back. With --pair, A has lost its vote, and stays away.
"""
from lib import *

network('repos = { count = 100, max_records = 20, active = 100 }\ntraffic = [{ rate = 10, for = "20m" }]\n')
dids, pair, seals = all_dids(), "--pair" in sys.argv, tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, seals, ignore_errors=True)
a, b, c = nodes = cluster("ABC", ["--seal-dir", seals, *(["--dead-after", "10s"] if pair else [])])
loaded(a, len(dids))
consumer = lambda: b"101" in (s := Socket(b, "/v1/feed/app", 5)).status and all("error" not in (s.read() or ["error"]) for _ in range(5))
until("consumer", consumer)
cut(a, nodes)
until("service without A", lambda: all(v == "BC" if pair else v for v in voters(b) or [""]))
b.pause(), shutil.copytree(b.dir, b.dir + ".old"), b.resume()
hidden = dids[:20]
until("confirmed order", lambda: b.post("/v1/repos/hide", {"dids": hidden}, 5)[0] == 200)
b.kill(), c.kill()
shutil.rmtree(seals), os.mkdir(seals)
b.wipe(), os.rename(b.dir + ".old", b.dir), os.rename(c.dir, c.dir + ".own")
if not pair:
    heal(a)
b.start(), c.start()


def check():
    if shown := [x for x in hidden if b.serves(x)]:
        bug(f"{len(shown)} of 20 confirmed orders are lost. A consumer without a cursor is let in: {consumer()}. Problems: {b.problems()}")
        verdict()


if within(30, lambda: b.serves(dids[0], 3) is not None):
    time.sleep(5), check()
say("it waits:", b.problems())
c.kill(), c.wipe(), os.rename(c.dir + ".own", c.dir), c.start()
until("answer about each account", lambda: all(b.serves(x, 3) is not None for x in hidden))
check()
verdict()
