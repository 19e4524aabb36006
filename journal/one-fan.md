# An account likes a post once

**Problem.** Larkfeed added one to a post's counter for each like record, and a host of one's own can write any number. The page called the result "likes", and ranked by it.
[Followers](bugs/fifty-followers.md) had been mended with a private key for each follow. Likes and reposts are four records in five, so that would be a third row for nearly everything.

## Designs

The repo must learn whether it likes a post already. Only the last design was built; the other figures are arithmetic.

| Design | A load pays | A live like pays | Why not |
|---|---|---|---|
| Call them "like records" | Nothing | Nothing | One account could still lead the front page. |
| A private key each | A third row | One read, one row | Rows are a load's cost: about a tenth more. |
| Search the post's list of reactions for this repo | Nothing | A scan of the shard's part of that list | A post with a million likes is 16,000 entries, or a millisecond, for each new like. A burst is mostly such likes. |
| Key that list by account, with the record's key as the value | Nothing | One read | The list would no longer be newest first. |
| Fingerprints in buckets that grow | 8 B, 1/24 row | Two reads, and a bucket of 200 B rewritten | It triples what a like writes. |
| Fingerprints in buckets that only shrink, and a private key for what comes later | 8 B, 1/64 row | One to three reads, one row | Chosen |

## Collisions

A first load compares whole keys. A later like is compared with one bucket of about 64 fingerprints of 64 bits. So among 50 billion such likes the odds of one mistake are
5e10 × 64 / 2^64, or 2e-7. The first draft had 48 bits, and odds of 1%. Each repo has a random salt that no route shows, so nobody can search for a collision or overfill a bucket.
A post's counter is now 85 bits of its URI's SHA-256: (5e9)² / 2 / 2^85 is 3e-7.

## What it costs

Version 3 against version 4, from one tree. Version 4 also has the followers' keys, and the trends, which a load hardly touches. These were not measured apart.

| | Version 3 | Version 4 |
|---|---|---|
| `REPOS=12000 scenarios/load.sh`, 32 cores, three seeds: CPU a record | 21.8; 17.2; 17.3 µs | 17.9; 17.2; 17.8 µs |
| Records a second, thousands | 744; 958; 940 | 918; 927; 907 |
| Written; kept | 380 to 394 B; 161 to 169 B | 383 to 390 B; 170 to 175 B |
| `BenchmarkRows`, 16M records in a shard, one run: rows at rest | 50.3 B | 57.0 B |
| `scenarios/cost.sh commit`, one node on two shared cores, three settings | 304; 270; 200 µs | 357; 369; 280 µs |

The very first run waited three times as long for its host's cores as any other, so we read the load as 0 to 3% dearer.

**Wrong guess: shorter keys would pay for the fingerprints.** A post's key went from 24 bytes to 11, and the rows still grew by about all that the fingerprints and the followers' keys take.
Probably an account likes the same authors again and again, so a sorted block already held each DID once. The hash stays, since it puts a post's three counters in one block and halves what a change holds in memory.

**Wrong guess: a live like's cost is its number of reads.** It made three: the buckets' head, a bucket and its own key. Only posts that are two days older than the revision are packed now, and a revision never falls,
so a like of a newer post makes one. The three runs then gave 328, 392 and 289 µs, which is no gain. In the profile `Draft.Get` went from 70 µs a commit to 65: the first read opens the list of layers (28 µs) and the open
layer (20 µs), by seeks in Pebble's memtable. The rule stays for a deep store, where each read visits every layer too large for a filter; that was not measured. The cure came afterwards: a leader's reads no longer open the layers (`store/stackreads.go`), and the app's part of a commit fell from 78 µs to 28, against 8 for version 3.
