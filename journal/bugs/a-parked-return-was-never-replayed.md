# A parked account that returned was missing from `ActiveOnly` apps

**Found by** an independent, model-run test of reads (reads-4).

**How it showed.** Its records were served, with no posts, followers or links.

**Cause.** The waiting commit came before the replay, and parked the repo again at each try.

**Fix.** `Repo.Next` puts the replay first.

**Tests.** `actor.TestAReturnIsReplayedBeforeAWaitingCommit`.
