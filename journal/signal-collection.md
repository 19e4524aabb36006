# Choosing repos by a collection

## The problem

An app with its own lexicon had to fetch every repo to keep almost nothing: a review's mirror downloaded all of 2,000 repos, 136 MB, and kept no record.
With `--chosen` it never heard of a new user.

## Finding them

A signal is one more way to track a repo in a mirror of chosen repos, so loading, polling and untracking stay as they were.

- **The stream.** A commit's claimed ops are enough. Verifying first would need the key of an account that we know nothing of, and a false claim only costs a fetch, which anyone can cause by writing one record.
- **The relay's list.** It is read once every shard follows the stream, or a record could fall between the two. The place in it is replicated, since a popular collection has tens of thousands of pages.
  Reading only after gaps would miss a commit that the relay dropped silently, and a repo that was imported whole. So it is also read by the clock.
- **A recovered shard** waits for one more reading of that list. The first draft missed this: a mirror of chosen repos reads no relay's list, so the shard would have counted as whole with none of them.

## Serving the list

| Option | Cost | |
|---|---|---|
| An index row for each repo and collection | A write in loads, a look at the rest of the collection on each delete, and a pass over every repo to upgrade | Not built |
| Look into each repo | One seek for each repo listed or passed over, and nothing for those who never ask | Chosen |

The second is exact by construction, and quick on the small mirrors that this is for. On the whole network a rare collection gives empty pages with a cursor, which the lexicon allows.
A client that stops at an empty page would miss the rest. An index is the cure, if such listings are wanted at that size.

## Size

The target was two cores and 500 MB, for 10,000 repos beside 3,000 commits/s of others. `BenchmarkSignal` has that load; its repos are of the network's usual sizes, about 6 GB of exports. Each row is one run.

| The node takes its memory to be | Peak | Afterwards |
|---|---|---|
| A large machine's | 1,669 MB | 598 MB |
| 500 MB | 514 MB | 379 MB |

We first read the upper row as a fault of this feature. But a node [sizes its buffers by what it has](memory.md), and on a large machine allows 1 GiB for exports alone.
For the lower row we built it with `memory.Limit` fixed, so no cgroup enforced anything. The figures are resident memory, which includes the program's own file, so a real limit of 500 MB may or may not hold. The peak is 3% over the target.

In that run the load took 99 s on two threads, with the simulator on the same three cores. Following the stream then took 0.22 cores, and a listing that looked into all 10,000 repos 0.17 s.
By arithmetic a rare collection's listing takes 11 minutes over 40M repos, if they are in memory.
