# A node that was refused at its start had joined already

**Found by** an independent, model-run test of replication (quorum-13).

**How it showed.** A second node lacked `--chosen`, and exited. The first node's next start waited for it, and served nothing.

**Cause.** Scope and collections were checked only after the join. An only voter must hear every member, since its disk may be from before that member got a vote.

**Fix.** An empty node asks a member for the mirror's settings first (`cluster.BeforeJoining`). The wait stays as it is, so a newcomer that crashes just after it joins is still waited for.

**Test.** `engine.TestANodeWhoseSettingsAreRefusedNeverJoins`.
