# A source that is only a host could take down other hosts' accounts

**Found by** an independent, model-run test of the sync core (streams-8).

**How it showed.** A copy from an unfinished move was taken down there, and the real account was hidden for good.

**Cause.** Only a host that the account had left was ignored.

**Fix.** `resync.Shard.HasSay` is the one rule, for events, rows and answers. Another host's event only has the real host asked.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost`.
