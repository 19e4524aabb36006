# A host that answers only its listing is not left alone (open)

**Found by** the independent test of the last fixes to hosts.

**How it showed.** Every request for an account got 502 or 503, while the listing was still answered. In four minutes a host of 300 repos got about 480 such requests, or 2,395 if its listing gave 404. Before 7b839ff it got 15.

**Cause.** That commit lets an answer from `listRepos` show that a host is up, so its questions' failures are not held against it. Once that has worked, `getRepo` is not tried again.

**Not fixed.** Undoing it would bring back a worse bug: repairs waited for over ten minutes at a host that fails for `getRepoStatus` and for unknown accounts, and serves real ones. This one costs the host load, and no answer is wrong.
Asking for a real account's export would tell the two apart. That was not tried.

**Test.** `virtual.TestAHostThatServesOnlyItsListingIsLeftAlone`, expected to fail.
