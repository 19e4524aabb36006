# A load that was held up stopped an erasure (bulk-2)

**Found by** an independent, model-run test of the bulk files.

**How it showed.** One follower's low disk held the backfill. An erased account stayed in the files of the leader, which had room.

**Cause.** A load pinned the files of all its bodies until it was published, and those files hold other repos too.

**Fix.** Each part's pins end once it is applied. A part that has had bodies for 5 s goes into the log although a replica is strained. That adds at most 2 MB for each load, most of which the replicas have already.

**Test.** `change.TestALoadThatIsHeldUpPinsNoFile`.
