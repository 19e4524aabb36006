# A forged signal chose an account, and a true one on a host's stream did not

**Found by** an independent, model-run test of the sync core (streams-12 and 10).

**How it showed.** An account with no such record was loaded for good, and one with a record stayed unknown.

**Cause.** Only the relays' path looked for signals, and it believed the frame's claim.

**Fix.** `Repo.Judge`, which every commit passes, chooses a repo once the operations are proven and the signature holds. Meanwhile the frame waits in the inbox.

**Tests.** `virtual.TestABadSourceHarmsNobodyElse`.

**Cost.** One more lookup for each chosen account. A commit that cannot be proven chooses nobody, and leaves that to the relay's list.
