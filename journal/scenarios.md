# Faults without root, and scenarios that prove them

## Partitions

Network namespaces and packet filters need root, and `go test` must not. Each node therefore advertises a
TCP proxy in front of its peer port. A cut holds bytes back and delivers them late, as a lossy network
does; closing the connection would tell the peer at once, which is the easy case.

To cut one direction the proxy must know who dialled it, and every node is given the same addresses. It
finds the socket in `/proc/net/tcp` and then among the nodes' descriptors. Doing that only when a cut
needed it looked thrifty. On a machine with 34,000 sockets and a load of 90, one seed in twelve then had
a 1.2 s partition that met no traffic. The run failed with "never fired", which is how we knew. The
likely cause was that the look-ups outlasted it. They now start when a connection opens, and a cut waits
for them.

## Clock skew

Go reads the clock without libc, so a preloaded library does nothing, and time namespaces shift only the
monotonic clock. A clock interface in the engine would miss TLS, gRPC and every other library. The runner
instead builds the nodes with an overlay that adds an offset inside `time.Now`, and proves the skew from
the node's `Date` header. It costs a second full build, so the small twin leaves skew out.

## A small cluster never sends a snapshot

The first crash-point run waited three minutes for `snapshot-after-install` on a wiped node. The log is
trimmed in 32 MB segments, and the small workload never filled one, so the node was rebuilt from the log.
The small chaos seeds had all passed without touching snapshots. `chaos/snapshots.toml` has 1.2M records
for that reason, and the crash points run on it.

## What the scenarios found

- **Lax hosts were refetched in a loop.** Without `prevData` a create can still be proven, and a delete
  cannot. Each proven commit forgave one step of the backoff, so each delete cost a fetch at once: 34 in a
  minute for one repo in `accounts`. Forgiving only after the backoff has passed took a 30 s reproduction
  from 21 fetches to 8, and its convergence from 0.6 s to 5.9 s.
- **Downloads were not admitted.** See [the checker](checker.md).
- **A 2 GB repo grew a node by 1.8 to 3.1 GB** in the first runs of `resync-race`, against a limit of 1 GB.
  The block cache alone was then 1 GiB.

## Not covered

A killed process leaves its page cache, so no step loses unsynced writes. `quiet/long-listing` keeps the
ratio of a 28M-repo host, a listing of 560 s of its allowance, at a 25th of the size.
