"""Counts the active accounts' records by collection, exactly once, into DuckDB.

    python3 count.py 127.0.0.1:2480 counts.duckdb
    duckdb counts.duckdb "FROM counts"

It needs DuckDB's command line and the package websocket-client (python3-websocket in Debian).
DuckDB lets one process at a time open a file, so this holds it only while it saves.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import closing

import websocket

SIGN = {"create": 1, "update": 0, "delete": -1}
SAVE_EVERY = 1.0  # seconds

LOAD = """
    CREATE TABLE IF NOT EXISTS counts (collection TEXT PRIMARY KEY, n BIGINT);
    CREATE TABLE IF NOT EXISTS place AS SELECT 'empty' AS cursor;
    FROM place;
"""

# The counts and the cursor commit together, and only on top of the cursor that they were read from.
# So neither a crash nor a second copy of this program can count anything twice.
SAVE = """
    BEGIN;
    CREATE TEMP TABLE batch AS
        FROM read_json('/dev/stdin', columns = {since: 'TEXT', until: 'TEXT', collection: 'TEXT', n: 'BIGINT'});
    UPDATE place SET cursor = if(cursor = since, until, error('another process has saved since'))
        FROM batch WHERE until IS NOT NULL;
    INSERT INTO counts SELECT collection, n FROM batch WHERE until IS NULL
        ON CONFLICT DO UPDATE SET n = n + excluded.n;
    COMMIT;
"""


def duckdb(file: str, sql: str, rows: Iterable[object] = ()) -> str:
    command = ["duckdb", "-bail", "-list", "-noheader", file, sql]
    return subprocess.check_output(command, input="\n".join(map(json.dumps, rows)), text=True).strip()


def follow(node: str, file: str, once: bool) -> None:
    """Reads on from the saved cursor. What it has not saved when it fails comes again."""
    saved, saved_at = duckdb(file, LOAD), time.monotonic()
    added: Counter[str] = Counter()
    url = f"ws://{node}/v1/feed/count?detail=ops&active_only=true&cursor=message"
    with closing(websocket.create_connection(url, timeout=10, skip_utf8_validation=True)) as feed:
        feed.send(json.dumps({"cursor": saved}))
        while True:
            message = json.loads(feed.recv())
            if message.get("error") == "Unavailable":
                raise ConnectionError(message["message"])
            if "error" in message:
                sys.exit(message["message"])
            for change in message["changes"]:
                for op in change["ops"]:
                    added[op["path"].partition("/")[0]] += SIGN[op["action"]]
            done = once and "caught_up" in message
            # A message that ends inside a large change has no cursor.
            if "cursor" in message and (done or time.monotonic() > saved_at + SAVE_EVERY):
                counts = [{"collection": collection, "n": n} for collection, n in added.items()]
                duckdb(file, SAVE, [{"since": saved, "until": message["cursor"]}, *counts])
                saved, saved_at = message["cursor"], time.monotonic()
                added.clear()
                feed.send(json.dumps({"ack": saved}))
            if done:
                return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("node", help="a node's HOST:PORT")
    parser.add_argument("file", help="the database")
    parser.add_argument("--once", action="store_true", help="end when the counts have caught up")
    args = parser.parse_args()
    while True:
        try:
            return follow(args.node, args.file, args.once)
        except (ConnectionError, TimeoutError, websocket.WebSocketException) as error:
            print(f"trying again: {error}", file=sys.stderr)
        except subprocess.CalledProcessError:  # DuckDB has said why. A query may have the file open.
            print("trying again", file=sys.stderr)
        time.sleep(1)


if __name__ == "__main__":
    main()
