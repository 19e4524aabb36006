# A silent new account was never found on a host whose listing always failed

**Found by** the independent test of the late fixes.

**How it showed.** `listRepos` gave 500 for good, and the mirror had restarted since. An account that only the directory told of was never asked about.

**Cause.** Such DIDs wait until the host's listing has ended or been given up. A listing whose first page fails is never given up.

**Fix.** They are also asked about once the host is asked about its loaded repos in place of a listing, unless it is down.

**That fix widened an older bug**, as its independent test found. A host that gives 500 to everything is not down, so the four tries for such a DID could all fall in its outage.
When a listing that had failed comes to its end again, up to 1,024 such DIDs in each shard are now asked about anew. An outage that is too short to be noticed by the listing, or a restart just before the host's return, can still use the tries up.

**Cost.** If the listing works again, some of those questions were needless.

**Test.** `virtual.TestOddHosts`.
