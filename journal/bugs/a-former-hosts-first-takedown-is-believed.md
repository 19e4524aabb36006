# A former host's first takedown after each start was believed (verify-3)

**Found by** an independent, model-run test of [the fix for K211](former-host-given-as-a-relay.md).

**How it showed.** A host that was given as a relay took down the copies that accounts had left there. They stayed hidden while their new host was down.

**Cause.** A node asked a source what it is only as it judged the first such event, and believed that one. Only the account's host can end a hiding.

**Fix.** Each node asks each source once as it starts.

**Cost.** One `describeServer` request to each source at each start.

**Still open.** A takedown that comes before the answer hides the account until its new host answers, unless `--relay-is-host` names the source. The state has one status, so dropping it with the takedown could undo another's word, such as a deactivation. That needs a stored status for each source, which was not tried.

**Tests.** The two stories of `virtual.TestNoWaitOutlastsItsReason` in which the new host is down. The second is expected to fail.
