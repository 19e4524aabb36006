# A `did:web` that moved after a passing 404 was followed only after an hour

**Found by** the independent test of the second set of identity fixes, which had caused it.

**Cause.** The 404 retired the key. A site counted as mended only if it showed the old host too, so the same key at a new host looked like a step back.

**Fix.** The last key at a host that the DID has never had also counts. An older key still does not.

**That fix let an older key back,** as its test showed. It took the last two retired marks for a key and a host, but a site that had dropped its host before it changed its key has two keys there.
The last key is now stored by itself (`LastKey`). `actor.TestA404DoesNotBringBackAKeyThatWasRetiredWhileTheSiteHadNoHost` shows it.

**Test.** `actor.TestADIDWebThatMovesAfterA404IsFollowed`.
