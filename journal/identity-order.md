# The order of evidence about an identity

**Problem.** An outside test rotated a key while the directory's documents stayed 5 s behind its export. A commit under the old key, ten seconds later,
was applied in 4 of 6 tries. With migrations, 6 of 40 repos never loaded. The cause was our own rule that an export entry never overrides a lookup: the entry only
prompted a lookup, the stale answer confirmed the old key, and nothing asked again. The simulator could not show it, since its documents and export lagged together.

| Option | Verdict |
|---|---|
| Look again after a delay | Any delay is a race with the lag. Kept only for the case in which nothing has been seen yet. |
| The export always wins | Wrong when the export is the one that lags, and a mirror of chosen repos or a `did:web` has none. |
| Compare an entry's `createdAt` with the time of a lookup | It compares two clocks, and a stale document is older than its lookup anyway. |
| Look up `/log/audit`, which is ordered | Not built. Replies grow with the history, `did:web` has no such thing, and we could not count on every replica serving it. |
| Place a document by its values (kept) | Needs no clock while the export works, and no further request. |

Each state keeps 8-byte digests of up to 16 retired values, and of the export's last entry while that differs from what is held. A repo that never changed stores
4 more bytes. A rotation that the export shows now costs no lookup of its own. Format 1 rows decode as "agrees with the export, nothing retired", which is what they meant.
One that already holds a retired key is put right by its next true commit or `#identity` event. Looking up every repo after an upgrade would have cost the directory 40M requests.

**A key that comes back** cannot be told from a stale document. I first meant to keep using the newer key meanwhile, but if the return is real, that key is the retired one. So neither
is used until a document agrees again, the export speaks, or five minutes pass. The exception is the common case, in which the documents have never shown the export's key.

**Whether the export is alive** has to reach the shards, or a dead export would veto a return for ever. They are told every 4 s, in memory only.

## What the property test found

`TestARetiredKeySignsNothingInAnyOrderOfEvidence` draws each lookup from a replica up to a minute behind, and delivers entries, events, forgeries and failovers at random, in five
modes. My first version failed 20 of 1,500 histories. Three causes were real:

- A document with a new key retired the held key, but not the one in the export's last entry.
- A tombstone that the export had shown recovered could be taken from a stale document, and purge the repo.
- Documents retired handles, so one stale answer could make the true handle unwelcome for good. Now only entries do.

The fourth was the checker's. Two documents with keys never seen before have no order between them, and it had assumed one. That is now a stated limit.
7,500 histories pass: `go test ./internal/actor -run AnyOrder -seeds 3000`.

An older test caught a wrong guess: that an entry which differs from a document must be older until the export shows that document. It does not hold for an export that lacks the DID's
beginning, so an entry now says whether it is the first. For the same reason nullified operations are no longer skipped.

Reading found three siblings. A large export was checked against the key only before it was built, which can take minutes. A revision that only a thief's key had signed kept the repo
behind until the host passed it. And a status request to a dead old host kept the new host's turn waiting.

## Lookups that waited as failures

A shard with 16 lookups in flight failed the next one, with a backoff of up to a minute. All the refused repos came back together, and 16 got through each time.
Now they wait in a queue in memory, a million at most, and any more wait a minute on disk with no strike. Finding waiters by their timer rows would need no memory, but an urgent
lookup would then sit behind every routine one.

60,000 repos of at most 2 records on 4 hosts, one node with 64 shards, sharing 3 cores with the simulator. Seconds until all are loaded:

| | With `--dids` | Without |
|---|---|---|
| First release, one run each | 59,230 loaded when stopped at 660 | 14.5 |
| With the queue, three seeds | 24.5; 26.9; 24.8 | 16.7; 16.6; 16.6 |

Progress was polled once a second. The long run shared its cores with builds and tests, but was waiting out backoffs. The second row has other changes too, and the 2 s that it loses
without `--dids` were not traced. With `--dids` each repo costs a lookup, which the export otherwise spares.

## Commits without `since`

Bridgy Fed sends a null `since` with a correct `prevData`, and each such commit cost a fetch. The tree is now the link when there is no `since`. That loses nothing against a liar, since
`since` was never signed. Such a commit was also taken for a repo's first, and buffered for a repo that was not loaded.

## The DID's own log, after all

Two things that documents cannot settle turned up later.

**A replica that stays behind.** With no export, a document with a retired key was believed once the key had been retired for five minutes, since accounts do
return to old keys. An outside check with documents that flapped for longer brought the retired key back. `/log/audit` orders this with no clock: a log that lacks the held identity is behind.
It is read only at the moment when the old rule would have believed the document, so ordinary lookups cost what they did.

Taking a log's word sooner, which would end the five minutes' wait after a real return, was rejected. After A, B, A, B a lagging log shows A, B, A, and looks like a return.

**A replayed creation.** A test against the reference PDS failed once in CI: a deleted account stayed "deactivated". A node had been killed before it had seen any
event, so its successor read the relay's whole window, with the `#identity` event of each account's creation. That announced a change which no document would ever show, and a
purge waits five minutes for such a change, in case the account has moved. Killing a lone node straight after its backfill reproduced it every time.

| Option | Verdict |
|---|---|
| Ignore old events by their `time` | These were seconds old. And a host with a slow clock would lose the protection. |
| Let a later commit under the held key close the announcement | In the failing run that commit was still in the inbox when the deletion came. |
| Match the event's `time` with the date of the log's last operation | Two operations within the margin would explain each other's events. |
| The same, only if the log has one operation | Chosen. A DID would have to be made and moved within five seconds to be misread. |

Any other announcement that changes nothing still puts a purge off for up to five minutes. The account is hidden meanwhile.
