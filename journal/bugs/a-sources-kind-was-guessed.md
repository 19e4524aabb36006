# Whether a source is a host was forgotten at a restart, and guessed when it failed

**Found by** the independent test of the identity fixes, and by reading the fix for that find. This round's fix for former hosts had caused both halves.

**How it showed.**
- After a restart, a former host that is also a source hid a moved account by taking its own copy down, until a check had undone that.
- An account that had once named a relay as its host escaped that relay's takedown, if the relay answered no question, or lacked `listHosts` and failed `getRepo`.

The test of the guess found two more ways: a former host that closed with 403, 404 or 410 hid the account for good, and ten seconds of 503 lifted a relay's takedown for good.

**Cause.** What a node had learnt about a source was in its memory alone. To make up for that, a source that was out of order was taken for a host.

**Fix.** The source's saved state has three facts: it has listed other hosts, it has listed none, and it has answered `getRepo` itself. Nodes report the last with their poll.
Only these count, and a source that has shown nothing is a relay. A node that has just started waits up to 5 s for the saved state before it judges such an event.

**Cost.** A former host from which the mirror has never had an export, and whose exports fail, hides the moved account until they work. After a start, that one account's events can wait 5 s.

**What was left** is in `a-relay-passed-for-a-host.md`.

**Its test found** that one maintenance page in answer to `getRepo` made such a relay a host for good. A web page no longer counts as an export.

**Tests.** `virtual.TestStories`: the three that begin "an account has once named", and "... while the mirror is stopped, and then only streams".
