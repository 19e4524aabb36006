#!/usr/bin/env python3
"""Runs a scenario, and prints where the commits' time went while they came fastest.

    scenarios/stages.py bin/atsim run scenarios/burst/wide.toml --bin bin/larkfeed

The rows are by stage, in milliseconds. A p99 is the bound of its bucket. The last line is the simulator's.
"""

import collections
import pathlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

STAGES = ["read", "dispatch", "verify", "queue", "apps", "entry", "raft", "apply", "feed"]
EVERY = 2.0
Counts = dict[str, float]


def scrape(log: pathlib.Path) -> Counts:
    """Returns nothing while the node is down."""
    address = re.search(r"--listen (\S+)", log.read_text())
    try:
        with urllib.request.urlopen(f"http://{address[1] if address else ''}/metrics", timeout=EVERY) as reply:
            text = reply.read().decode()
    except OSError:
        return {}
    return {
        name: float(value)
        for name, value in re.findall(r"^((?:atmirror_stage|atmirror_commits|process_cpu)\S+) (\S+)$", text, re.MULTILINE)
    }


def watch(run: subprocess.Popen[bytes], folder: pathlib.Path) -> list[Counts]:
    """Returns the rise of all nodes' counters in each interval in which none restarted."""
    intervals: list[Counts] = []
    before: list[Counts] = []
    while run.poll() is None:
        time.sleep(EVERY)
        now = [scrape(log) for log in sorted(folder.glob("node*.log"))]
        if now and len(now) == len(before) and all(now + before):
            rise = {name: sum(b.get(name, 0) - a.get(name, 0) for a, b in zip(before, now, strict=True)) for name in now[0]}
            if min(rise.values()) >= 0:
                intervals.append(rise)
        before = now
    return intervals


def mean(counts: Counts, stage: str) -> float:
    label = f'{{stage="{stage}"}}'
    return 1000 * counts.get("atmirror_stage_seconds_sum" + label, 0) / max(1, counts.get("atmirror_stage_seconds_count" + label, 0))


def p99(counts: Counts, stage: str) -> float:
    buckets = [re.fullmatch(rf'.*stage="{stage}",le="(.*)".', name) for name in counts]
    least = 0.99 * counts.get(f'atmirror_stage_seconds_count{{stage="{stage}"}}', 0)
    return 1000 * min((float(b[1]) for b in buckets if b and counts[b[0]] >= least), default=0)


def report(intervals: list[Counts]) -> None:
    commits = "atmirror_commits_total"
    most = max((counts[commits] for counts in intervals), default=0)
    busy = [counts for counts in intervals if counts[commits] > most / 2]
    if not busy:
        return
    total: Counts = collections.defaultdict(float)
    for counts in busy:
        for name, value in counts.items():
            total[name] += value
    rows = {"mean": [mean(total, s) for s in STAGES], "p99": [p99(total, s) for s in STAGES]}
    rows[f"worst {EVERY:.0f} s"] = [max(mean(counts, s) for counts in busy) for s in STAGES]
    print(" " * 10 + "".join(f"{s:>9}" for s in STAGES))
    for name, row in rows.items():
        print(f"{name:10}" + "".join(f"{value:9.1f}" for value in row))
    print(
        f"{total[commits]:.0f} commits, with {1e6 * total['process_cpu_seconds_total'] / total[commits]:.0f} µs of CPU each, backfill included"
    )


def main() -> int:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        run = subprocess.Popen([*sys.argv[1:], "--dir", folder], stdout=output)
        report(watch(run, pathlib.Path(folder)))
        output.seek(0)
        print(output.read().decode().rstrip().rpartition("\n")[2])
        return run.returncode


if __name__ == "__main__":
    sys.exit(main())
