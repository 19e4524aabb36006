# The mirror said "live" while it applied a backlog and the network was silent (record-4)

**Found by** an independent, model-run record of clients' requests: `live` was true up to 44 s after the last event anywhere.

**Causes.** With any host's own stream open, every applied commit counted as a flow of events, also one from an inbox. And a relay's event counted as new on each node that read it, however long after the others.

**Fix.** A node reports whether hosts' streams have brought it a commit in the last 15 s. Of a relay's events only the newest counts, from when the first node had it.
Before cluster version 7 the report is not sent, so the first cause lasts until the raise.

**Tests.** `virtual.TestDrainingInboxSeeds` failed before. The second cause has `TestAnEventThatOneNodeReadsLateIsNotNew`: a story for it in virtual time passed without the fix, probably because the node that was cut off borrowed the stream.
`virtual.TestSlowReplaySeeds` plays record-3, and fails if `Stats.Replaying` is ignored.

**A third cause** showed in a later record (`../finds/growth-final-record.md`, record-7). A host's own stream that was read again from an old cursor counted as a flow too, for 42 s. Now only a commit that is on time counts, or one whose revision has no date (`TestAHostsReplayIsNoFlowOfEvents`).
