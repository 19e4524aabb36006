# Two nodes resolved one handle to different accounts

**Found by** the list of known bugs (K113).

**How it showed.** A domain names a new account while both still claim it. For ten minutes, a client that moved between nodes got the new account, and then the old one again.

**Cause.** Each node remembered its own answer.

**Fix.** From cluster version 6, the leader of the shard that the name falls in answers for all nodes, after confirming its lead. It uses only what it has looked up under that lead.
While that shard has no leader, each read looks the handle up afresh.

**Cost.** A read by handle takes a hop and a barrier more. A change of lead forgets that shard's handles. The domain's word can still be ten minutes old.

**Tests.** `engine.TestNoNodeGoesBackToAHandlesFormerAccount` and `handles.TestAnAnswerEndsWithItsLead`.

**Rejected.** Telling the peers of each new answer: one that was cut off misses it. Asking them before each use: one that has restarted has forgotten what it said.
