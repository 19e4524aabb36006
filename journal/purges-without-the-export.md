# Purges and returns while the export is down

This follows [how-far-the-directory-has-come.md](how-far-the-directory-has-come.md), whose rules are last seen in 993ec736.

## The problem

An independent test plays 44 stories on the real program, and judges each after ten and a half minutes. With the export down, 9 of its 20 settings for the whole network failed.
I ran its 20 for chosen repos, of which 8 failed. Five stories made up those failures. And a small directory at rest still got 5 s before a purge.

| Story | Cause | Change |
|---|---|---|
| Moved with no event, deleted at once by the old host, at a quiet directory | Silence for 5 s was taken for a directory with nothing to show | It gets the five minutes that any other does. The rule and its five fields are gone. |
| Moved and deleted, while the old host goes on serving it | Two waits add up: eight minutes to the idle repo's lookup, and five from the denial | Idle repos are looked up after 3½ minutes. |
| Deleted with no host, and the events lost (9:58 on the real program, late in virtual time) | Three waits add up: the lookup, five minutes to the hiding, and only then five to the purge | A relay's word hides it at once, as its event would have. The purge now always waits until it has had no host for five minutes. |
| A tombstone is struck out, or is recovered from where there are no logs | Lookups could take it back only after an hour | Five minutes, if only lookups had shown it. See below. |
| A DID names no host, and then its old one again, with no log to date that (seen only in the second run, after an upgrade) | The host counted as a former one, though it has no rival and the DID's present key | It is believed. |
| A theft is struck out, or is recovered from where there are no logs, and the owner commits | Two worlds look the same | None. See below. |

A second run had the 24 settings with the export down, of both scopes. Fifteen still fail: each on the theft, and one also on the row before it, which was fixed afterwards.

The 5 s served only tests and development networks. `apptest` already keeps its directory busy, and the simulator now does so after a deletion.
The reference directory's export has no numbers, so a purge there now takes five minutes. The account is hidden at once.

The earlier lookups double what a small mirror asks while the export is down: 2,000 idle repos cost 8 a second, not 4 (arithmetic). The cap stays at 50.
So past some 12,000 repos an idle one's silent change still takes longer than ten minutes to end in a purge.

| Option | Why not |
|---|---|
| Count the five minutes from the gap, not from the denial | The account may have moved again just before the denial. |
| Look the DID up when a host contradicts an announced deletion | It helps only if one of two events is lost. The timer covers every case. |
| A setting for the short wait | Nothing needs it now, and it loses data when it is wrong. |

## Worlds that look the same

In both pairs the export is down, a lookup has shown an operation, every later one lacks it, and the first host serves the account under the first key.

| The operation | One world | The other |
|---|---|---|
| A move, with a new key | It was a thief's, and is struck out. The first host's commits are the owner's. | It stands, and lookups now reach a stale replica. The first host is hostile, and its commits are forged. |
| A tombstone | It is struck out. The account lives. | It stands, and lookups now reach a stale replica. The host has not heard of it. |

Where there are no logs, a recovery gives the same document as a striking out. Its `#identity` event proves nothing, since a hostile host can send one.
A fresh operation on another DID proves nothing either, as each request may meet another replica.

**For the move the mirror waits,** with the copy hidden, for as long as the export is down. A wrong guess would apply a forged commit, which nothing can undo. So that story still fails, and must.

**For the tombstone no answer is right in both worlds, so this is a choice.** The old rule guessed too, after an hour. The purge has happened either way, no replaced key comes back,
and the export's return purges a wrong guess again. Lookups were the only source for the tombstone, and a purge already trusts them to lag by five minutes at most.
If the export had shown the tombstone, one replica that is simply behind explains everything, and the hour stays.

`TestTheExportsReturnSettlesAnOperationThatLookupsHaveLost` plays each pair as one history, and parts it when the export returns.

## The exhaustive check

The two small worlds had missed all this. One had no accounts, and in the other the export never failed. The third (`exhaustivefate_test.go`) has a truth: its moves are what happens to the
account, and events are moves of their own, so any can be lost. Lookups lag by nothing or by the whole five minutes. At depth 5 its first form passed 451,000 states.

It found a wrong purge that no story had. A DID names no host for a minute and then a new one, the old host announces a deletion, and lookups lag. On seeing no host the mirror
forgot the time of the denial, so the wait counted as over. My first fix kept that time, and failed one move deeper, since the denial can be older than the event. The wait now starts anew.

It then found that the five minutes without a host could end on a lookup from their start. They now need one from after their end.

Two kinds of history miss the ten minutes, and are left out of it. The relays are asked only every six hours about a hidden account with no host. And a DID with two tombstones and a struck operation
can stay hidden and unpurged until the export returns, or deleted until the next of the looks after a change.

## Does a gap flood the directory?

The review's case counted only documents. With logs counted, on the real program, one run each:

| 200 repos commit after a gap, behind 5,000 entries | Requests about them | All applied after |
|---|---|---|
| The directory makes two operations a second | 0 | 5.8 s |
| It is silent from before the gap's end, as in that case | 200 | 7.4 s |

The case allows 20, so it fails when it counts both. Its directory is the [silent one](how-far-the-directory-has-come.md#worlds-that-look-the-same), where fewer than 200 would let a retired key sign.
Nothing was changed. `TestAGapFloodsNoDirectory` in `internal/virtual` counts both kinds: none at a live directory, and at a silent one a lookup for each repo that commits, one more for every repo after five minutes, and never over the budget.
