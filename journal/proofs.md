# Frames and proofs

## Parsing in place

indigo takes 122-183 µs and 898 allocations for a 5.4 KB commit without its signature. Reading fixed layouts in place takes 17-21 µs and 4
(shared, busy machine). The aim was 13 µs, a figure for a 4.9 KB frame, and we did not reach it. SHA-256 is 62% of the profile: each block once,
each edited node again, and each key of each node read, for its layer. Skipping the key hashes would save a quarter, but then an illegal
node could pass, and equal contents would no longer imply equal roots.

## Two verdicts

A commit with a good signature and a bad proof shows that the repo moved; a forgery shows nothing. So ops stay encoded until `Prove`, and
too many ops, oversized blocks and a malformed `since` fail there rather than in `ParseEvent`.

## What inversion cannot see

Removing a key that has a subtree on one side only never looks inside that subtree, so the key could be on the wrong side of it and the inversion
would still reach the held root. The reference host sends the nodes along that edge, and we check them when they are there. We do not demand them:
the protocol lets an edit pass over a missing node, and hosts with minimal proofs would be fetched on every commit. The gap is open only to
the holder of the repo's key.

## Beside indigo

2,000 seeds gave 16,000 valid commits, which both accept, and 192,000 damaged or lying ones:

| | indigo accepts | indigo refuses |
|---|---|---|
| We accept | 5,977 | 9,687 |
| We refuse | 1,726 | 174,610 |

Whenever we accept, the test requires the true ops. We alone accept damage to fields that we do not read, and an empty commit without its root node.
indigo alone accepts a wrong `commit` link, a bad `since`, trailing bytes, ops without `prev`, any CBOR tag as the CAR's root link, and a
CID whose digest length is 0.

The comparison found one fault of ours. We passed over CAR sections with other kinds of CID, meaning to be tolerant, and so also passed over damaged
ones. They are now refused.

A minute of fuzzing on each of seven targets (0.2M to 0.9M inputs each) found nothing. The client `@atproto/tap` 0.3.12 parsed all 34,297 records, of
100,000 damaged ones, that `AppendJSON` converted. Version 0.4.4 was not available; its rule on `__proto__` is followed but untested.
