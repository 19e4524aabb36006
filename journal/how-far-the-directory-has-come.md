# How far the directory has come

This follows [keys-after-a-gap.md](keys-after-a-gap.md), whose rules are last seen in 08a799e.

## The problem

Five wrong answers were left. In each the mirror had taken the directory's silence for its word.

| Case | What was assumed |
|---|---|
| A key retired in a gap signed | An export shows every operation within a second. |
| An account that had moved was purged | Every move is announced, or lies in a gap. |
| A tombstone in a gap stayed served | The export comes back. |
| A thief's copy read `synchronized` | The same. |
| `World.NoReplicas` let a purge through | An export that was once empty stays so. |

## The rule

**The export proves nothing past the date of its newest entry. Beyond that a lookup decides.** A commit needs one from after the gap. A purge cannot be
undone and nobody waits for it, so it needs one from five minutes after the denial, which allows for a replica. An idle repo gets the same later look.

The header now keeps two moments: what the export has proved, and when it last answered. Only the age of a key with no gap goes by the second.

| Option | Why not |
|---|---|
| A wider margin than 1 s | Any margin loses to a stall, and every gap holds the stream for as long. |
| Measure the lag from how late entries arrive | A stall that begins after the last entry has no measure. |
| Age keys by the proved moment too | A directory whose last entry is 15 minutes old would need a lookup for each first load. |
| Hold the stream until an entry comes | A quiet directory would hold it for ever. It is held for 3 s, and only if the last entry is recent. |

At one operation a second, no entry comes in the 2 s that count about one time in seven (arithmetic). Those commits queue for lookups, and a queue
of 30,000 would last 100 s. So an entry that comes later now empties the queue. That also ends the 55 minutes that a short outage of the export could cost.

A slow restart used to count as a gap. At a quiet directory that would now cost a lookup for each busy repo, though the stream lost nothing. Only fetches can
run ahead of an event, so only they now need evidence from after the restart.

A key over 15 minutes old used to sign while its lookup was queued, so an idle account's could sign once at any age. Now the commit waits. The price is
that a directory which is wholly down for 15 minutes stops commits, and that without an export at most 270,000 busy repos keep up (arithmetic).

## Worlds that look the same

**A silent directory after a gap.** 200 repos commit after a gap, and the export's last entry is from inside it. In one world nothing has happened since.
In the other the export has stalled, and one of the 200 keys was retired. Every reply is the same but the one for that DID. So all 200 must be looked up, or a forgery applied.
On the real program the first world now takes 200 lookups, and none if the directory goes on making an operation a second (one run each).

**A small directory at rest.** A host announces a deletion and denies the account, and the directory shows nothing new. In the other world the account has moved, and
both lookups and export are late. Only waiting tells them apart. Five minutes for each deletion would make a development network useless for testing an app's purge.
A directory of under 8,000 operations that serves its own export is taken to be one server on one database, and gets 5 s. One that goes on showing late
entries, fails, or has its export elsewhere gets the five minutes. This is a choice, and the one place where silence still counts. It is a dated observation, so unlike the flag it cannot outlive its cause. It was [later removed](purges-without-the-export.md).

**A move that the log no longer shows, with no export.** In one world a thief's move was struck out. In the other a replica is stale, and the former host is hostile. In both, two hosts
sign with two keys, and the directory has named each. Following either lets a retired key sign in the other world. So no key is used and the copy is hidden, until the export returns or the lookups change.
The former host is now always heard: if it refuses the account, the replica is stale and nothing is hidden. My first try hid without asking, and broke two tests of directories with no export.

A tombstone that only lookups take back is the same case, and the account stays deleted until the export returns or an hour has passed.

**No host, and no relay that remembers.** A deleted account and one between two hosts have the same DID. The relays' status for it is now the second witness, as their event was. If none has one, the account stays hidden.

**No event and no gap.** A key that a hostile host's owner retires in silence signs until the export or a lookup shows it. Only a lookup for each commit would close that, and 15,000 a second is fifty times the budget.

## Found on the way

Idle repos were first renewed at 15 minutes. The real program then left a silent tombstone served past the promised ten, so it is eight.
A commit could overtake one that waited in the inbox for the export, and cost a fetch, in one of 75 runs of a seed.
A lookup that agreed with an old-format entry left its repo waiting for a key, so eight repos took 248 lookups and a minute.

The story "a gap costs no lookup" counted only documents, and lookups had come to read logs. It could not fail. The simulator's directory made no operation unless a fault did, which no real one does; it now makes two a second during traffic.
