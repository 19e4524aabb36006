# Keys that came back made released apps count wrongly (mends-5)

**Found by** an independent, model-run test of the fix for K168.

**How it showed.** An app counted each account once, noted that in a private key, and counted down in `Purge`. After a return at another host it was one short for good.

**Cause.** Every app got all its sealed keys before the return's change, although the release promised that this change starts from nothing.

**Fix.** It starts from nothing again, and only keys that neither it nor the purge has used follow. [../sealed-keys.md](../sealed-keys.md) has the options, and the case that no rule can get right.

**Tests.** `virtual.TestAppsThatLeaveTheirKeysToTheMirrorStayExactAfterAReturn`, and the second story of `TestAMoveThatShowsLateCostsNoPrivateKey`.
