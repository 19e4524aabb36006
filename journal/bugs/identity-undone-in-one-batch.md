# A change to a DID outlasted its undoing

**Found by** three independent tests at once: of the sync core, of the apps and of backups.

**How it showed.** A DID went from A to B and back, and both entries reached the mirror in one batch of the export. A restart was enough. The mirror stayed at B:
a thief's key went on signing, a wrong host's `RepoNotFound` purged a living account, or a handle stayed wrong. Lookups did not help.

**Cause.** Two faults. `bulkEvents` tried each entry alone on the stored state and dropped those that changed nothing, and the second entry equalled what was stored.
And an identity from a current export overruled every document for ever, so nothing could mend the first fault.
The actor's property test passed because it gives entries one at a time, below the batching.

**Fix.** Once an event of a batch is taken for a repo, so is each later one for it. Listings and relays' lists go the same way.
And after five minutes the DID's own log may overrule the export, if it is not behind by the directory's dates (see `removed-operation.md`).

**Mirrors that were already wrong.** Their rows cannot be told from sound ones, except that they have a retired value. Each such row of format 2 now decodes as `Unsure`.
Its key is not used until one lookup has answered, and the leader looks up those that nothing prompts.
Reading the export again was rejected: it takes 18 hours, and would have caused the same lookups.

**Cost.** After the upgrade, one lookup for each repo whose identity was ever seen to change, at 50 a second in the cluster, or at once when it commits.
Each new leader scans its states once for such rows. A row grows by 8 bytes.

**Tests.** `shard.TestEachRepoEndsAtItsLastEntryHoweverTheExportIsBatched` and `engine.TestAKeyThatIsTakenBackWhileTheNodeIsDownSignsAgain` fail without the first fix.
`shard.TestARepoThatFormat2LeftAtAThiefsKeyMends` and `actor.TestTheMirrorEndsAtTheDirectorysIdentity` cover the mending.
