# A takedown is served while its relay answers nothing

**Found by** the list of known bugs. It has two parts, and one is open.

**Fixed: asking took 56 hours.** After a gap, a relay that lists only active accounts was asked about each of 40M, at 200 a second. A review now skips those
that the relay has listed as active since the gap. So it ends soon after the reading of the list, which takes about 6.5 hours at 1.8 pages a second (arithmetic).
The record of what was listed is one bit a repo, in memory. A new leader asks about those that it has missed.

**Open: the relay fails both `listRepos` and `getRepoStatus`.** Take two networks that differ only in whether that relay took an account down before the mirror's start.
Every server gives the same replies in both. In one the account must not be served, and in the other it must be within ten minutes, since its host can be reached.
No mirror can do both. Refusing to load would let one dead relay of several stop every first load, for the sake of the few accounts that only it objects to.
So the mirror loads, raises `TakedownsUnknown`, and hides the account when the relay answers.

**Test.** `virtual.TestStories`: "a relay is asked only about what it has not listed since the gap". `virtual.TestAnswersAreMarkedWhileARelayHidesItsTakedowns`.

**Answers now say so.** Only a node that asks the relay knows that it is mute, so it tells the others each second, and every read is marked `takedowns` for 15 s. Nothing is sent while the relays answer.
The relay's shared state could not carry this: its `Failing` is also set in a mirror that never reads the list.

**Open: the mark ends too soon.** In 20 runs it ended 2 min 26 s after the relay was back, with its first answer, and the account was hidden after 6 min 11 s. In about one run of six, it was still served after ten minutes; that is not traced.
The mark should last until the shards' owed reviews have ended, and those should not wait out their backoff once the relay answers. A longer timer would only be a guess. The test's last check is expected to fail.
