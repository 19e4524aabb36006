# A commit over an illegal tree passed its proof

**Found by** the reproduction of the known bugs. `proofs.md` had named the gap, and judged that it was "open only to the holder of the repo's key".
That was true and beside the point: every account on the network holds a key, and the harm was not to its own repo.

**How it showed.** A commit creates a path that the repo has. Its root holds that one entry, with the whole old tree as a left child whose
block is left out. Undoing the create gives the held root, so it applied. The PostgreSQL sink exited on a key violation at every start, one like
counted as 101, and when the owner deleted the account, the purge found a copy that did not give its root and lapsed every plain consumer.

**Cause.** Removing a key that has a subtree on one side only does not need that subtree's edge, and `checkEdge` looked at it only if it was there.
Nothing else shows that the key was on the right side of the subtree, or that the subtree was one layer down.

**Fix.** `mst.Partial` demands the edge. Every step of an inversion then has the property "legal afterwards, so legal before": an insert
loads the path to both neighbours by splitting, and a removal by joining or by `checkEdge`. The held tree is legal, so the signed one is too, and it is the one
tree for the held records plus the ops. A commit without the edge counts as unproven and is fetched; an illegal tree's export is refused.

**Options that lost.**
- Look each created path up in the stored copy. It costs a read for each create, and misses a new path on the wrong side of the old tree.
- Ask the stored copy for the key's neighbours when the edge is missing, to spare hosts with small proofs. That settles the order, but not the
  layer of a subtree that becomes the root, and we store no nodes.

**Cost.** None for the reference PDS, whose covering proofs have these nodes (the protocol's vectors and the captured traffic pass), nor for
indigo's tree (6,000 random commits). A host that sends only changed nodes had 0 of 3,000 single creates refused before, and has 405 now. Each
is a fetch, under the backoff for lax hosts. Copies that took such a commit earlier stay `damaged`, as the scrub finds them.

**Tests.** `mst.TestOnlyTheLegalTreeUndoesToTheHeldRoot` misplaces keys, skips layers and withholds each node in turn; it failed at seed 52.
`mst.TestIndigosProofsSuffice` guards the cost. An older test of the engine built this very commit, and demanded only that the damage caused no rebuild. As
`TestAnIllegalTreeIsNeverAppliedAndCausesNoLoop` it now demands that the repo stays at its revision.
