# A simulated network that stores nothing

All figures are from a shared 32-core machine, with a load average of 10 to 25 from other work.

## The problem

The simulator must hold 4M repos in 16 GB, feed 1.2M records a second from a few cores, play up to 200,000
frames a second, and serve each export as of the moment it is asked for. At real sizes 4M repos are 5.7 billion
records, so they cannot be stored, or even hashed once at start-up.

## Repos are functions

A record's bytes come from (seed, repo, key, revision), and the first records of a repo can be addressed by
position in path order. An idle repo is its size: four bytes, plus a slot. The DID carries the repo's number under
a mask, so there is no table of DIDs either. An active repo keeps only the top of its tree; any untouched subtree
of up to 64 records is a range of positions and a CID. A 2 GB repo takes 67 MB.

The price is two departures from the real thing. A DID is not the hash of its first operation, since that would
need 4M public keys at start-up (32 µs each) and a table. And `listRepos` cannot know the commit CID of an idle
repo without hashing all of it, so large networks list a stand-in `head`. The protocol calls it a hint.

The checker's truth does not use the tree: it merges the first records with the list of ops. The tests compare
the two through indigo, so a bug in the tree cannot vouch for itself.

## Commits are made live, not prepared

Preparing frames ahead was the obvious way to reach the rate. We did not build it, on arithmetic: 30 minutes at
15,000 a second is 146 GB of frames, and hosts would need every past version of each tree in order to serve the
present one. Made live, the present is the only version, and a fault can act at once.

What made that affordable is the signature. Nearly all of ECDSA's cost depends only on the nonce, so the keys
share 256 nonces worked out once, and signing a commit takes 0.57 µs. That gives the keys away, which is harmless
here, and the verifier's work is unchanged.

A commit costs 30-40 µs, and we had guessed 20-25. Hashing is under a sixth of it; most is cache misses and copies
along the path through the tree. The first tree copied that path on every commit (commit 6477172). Changing nodes
in place unless a snapshot shares them was faster in each of three alternating runs, asking for 200,000 frames a
second on 8 cores:

| Tree | Frames/s delivered |
|---|---|
| Always copied | 140,000, 120,000, 142,000 |
| Changed in place | 154,000, 167,000, 173,000 |

With 16 cores it delivers 188,000 to 200,000, and falls up to 0.7 s behind on the way. So 200,000 a second is the
edge of what it can do with real frames. At 15,000 a second the worst lateness in a minute was 25, 55 and 98 ms.
Prepared frames would be more punctual, and a mirror's maximum lag includes this.

## Real block order without sorting

The reference PDS sends the newest revision's blocks first. Sorting a 2 GB repo into that order would need an
index of 7.6M blocks. But no node is older than its children, so a priority queue that starts at the root gives
the same order as a stream, and `since=` is just stopping early. An export takes 1.3-1.8 µs a record.

## Calibration

| | Real | Simulated |
|---|---|---|
| Record | 213 B | 210 B |
| In zstd packs of 32 KB, with its path | 79-81 B | 78.6 B |
| Records a repo, mean | about 1,380 | 1,425 |
| Frame, mean | 5.5 KB | 5.4 KB |

We guessed that active repos of 8,000 records would give real frames. They gave 4.8 KB; it takes 20,000. That
made the real share of active repos, 3%, unaffordable at 4M (2.7 billion records to hash), so the default stops
at 100M active records. A run with real frames therefore has thousands of active repos, not 120,000, which is
kinder to a mirror's caches. Scenarios that need many active repos use small ones.

Subjects are drawn from 100M posts whatever the network's size. Drawn from a small network's own posts they
would repeat, and flatter any disk figure.

## Tap against it

Tap (indigo af2fec94f34c, SQLite) ran unmodified against `atsim serve` once: 1,000 repos, 185,326 records, then
4,000 commits. All 1,000 ended active at the listed revision.

## Mistakes

- Plain injected commits were marked as damaged, because the fault's kind was copied into the history whether or
  not it was a flaw. The checker would have excused them from timing. A table of what each fault sends, and what
  it marks, found it.
- The directory built each export page on one core, at 24,000 operations a second, and that was what limited a
  mirror's cold start. Sharing a page among 8 cores gives 92,000-96,000.
