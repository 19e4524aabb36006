# After a restart, a former host that was a source hid a moved account

**Found by** the independent test of the second set of identity fixes. [One of them](former-host-as-a-source.md) had caused it.

**How it showed.** The former host announced a takedown of its copy, and then closed or failed its exports. The account stayed hidden.

**Cause.** A source counted as a host only once it had answered `getRepo`, and that is known only in memory.

**Fix.** A source that lists no hosts and whose `getRepo` is out of order counts as one. So does one that answers nothing, as it did before. Either way the DID must have named it.

**That was half a fix.** The first such announcement after a restart still hid the account for a moment, and a failing relay passed for a host. [The state is now saved](a-sources-kind-was-guessed.md), and the guess is gone.

**Test.** `virtual.TestStories`: "after a restart a former host that is a source takes its copy down, and its exports fail".
