# Open files: fixed shares, and no waiting with something else in hand

Under `ulimit -n 1024` with 1,000 hosts the node panicked within ten seconds. Nothing was bounded by the limit: the store allowed
itself 8,192 files, three transports 4,096 idle sockets each, and a full Raft log kept 512 segments open.

One pool for all would use the limit better, but a crowd of hosts could then take the file that the Raft log needs. So each part has a
fixed share (`internal/files`), and the log opens a segment only while it reads from it.

Sockets were the hard part.

- `MaxIdleConns` does not cover HTTP/2, which most real hosts speak. An LRU list of our own would race with the transport's choice of a
  connection. Instead a dial that finds no socket closes all idle ones. Requests are held to half of the sockets, so that frees many at a time.
- A request needs a permit and a slot. A permit lapses in a second, and a paused host gives none for minutes. Taking the slot first lets paused hosts
  keep them all; keeping the permit while waiting lets it lapse every time. So a request hands its permit back, waits for a slot, and keeps that
  for only 250 ms while it asks again.
- Hosts that hang can fill the slots, so repairs and the directory have their own.

A program that embeds a node can still use up the files. The stores then wait, as on a full disk, and a request that found no socket is sent
again without its host being blamed.

One node on three shared cores with the simulator, 20,000 repos, hosts 100 ms away, 200 commits/s; one run each:

| Limit, hosts | Most files open | Loaded in | Failed fetches, unreachable hosts | Warnings |
|---|---|---|---|---|
| 1,024 and 1,000, before | | panic | | |
| 1,024 and 1,000 | 384 | 30 s | 0, 0 | 1 |
| 4,096 and 6,000 | 1,409 | 30 s | 0, 0 | 1 |

Connections from peers are not bounded. There are a few for each node, and they come out of the eighth that is given to nobody.

## More tables than open files

Every share was taken of at most 65,536, so the store kept 16,384 files open, whatever the limit. At 27 billion records the model has 270,000 blob files and some tens of thousands of tables, and a seek in a file that is not open costs three more reads.
The store now gets all of the limit beyond 65,536, up to a million, and the shipped units ask for 524,288, which is systemd's own hard limit. An open table took 0.5 KB in Pebble's cache, among 4,000.

Larger blob files would need larger flushes, and so larger memtables or fewer shards to a flush. That was not tried. No run had a limit above 20,000.
