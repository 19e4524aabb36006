# A former host's first takedown after each start was believed (verify-3)

**Found by** an independent, model-run test of [the fix for K211](former-host-given-as-a-relay.md).

**How it showed.** A host that was given as a relay took down the copies that accounts had left there. They stayed hidden while their new host was down.

**Cause.** A node asked a source what it is only as it judged the first such event, and believed that one. Only the account's host can end a hiding.

**Fix.** Each node asks each source once as it starts.

**Cost.** One `describeServer` request to each source at each start.

**That was not enough.** A takedown could still come before the answer. Undoing it afterwards needs a stored status for each source. Holding it for as long as the source fails would hold the stream's cursor.
So the source's owner now saves the kind, and a node that has started holds such an event until it has its own answer or the owner's, for 5 s at most.
Only a source that has never answered is believed meanwhile. A node no longer asks hourly, nor because a DID names the source.

**Tests.** The two stories of `virtual.TestNoWaitOutlastsItsReason` in which the new host is down.
