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

**Fixed: the mark ended too soon.** In 20 runs it ended 2 min 26 s after the relay was back, with its first answer, and the account was hidden after 6 min 11 s, or in about one run of six after over ten minutes.

The delay is the review's backoff, by reading. After ten minutes of failures each attempt is four minutes from the next, and attempts take turns: one goes back to the first failure, and one goes on from the last.
An attempt that goes on counts as failed even if all its questions are answered. So the relay's return cost up to four minutes, then four more if that attempt was of the second kind, and four more each time another shard had taken the node's one probe in two seconds.

- An attempt that gets no answer at all is now followed by a rest of 15 s at most. The probes bound what reaches the relay.
- Such an attempt sets `Review.Unheard`, which lasts until the shard owes that relay no review, or its list has shown all takedowns. A leader that has it tells all nodes, as before. It is stored from version 7, so it outlasts a change of leader.
- That also marks a case which had no mark: a relay that lists only active accounts, and fails `getRepoStatus`.
- On three real nodes, each one that was restarted then answered unmarked for 0.2 to 0.7 s, until it was told. For three seconds from its first answer, a node now reads the flag from its own replicas.
- A relay that says it lacks the method clears the flag. Otherwise one outage would mark its mirror for good.

The flag names no account, so hiding and erasure leave it alone. A restore or a recovery brings back an old one, and orders the reviews that end it.
