# A silent new account was never found on a host whose listing always failed

**Found by** the independent test of the late fixes.

**How it showed.** `listRepos` gave 500 for good, and the mirror had restarted since. An account that only the directory told of was never asked about.

**Cause.** Such DIDs wait until the host's listing has ended or been given up. A listing whose first page fails is never given up.

**Fix.** They are also asked about once the host is asked about its loaded repos in place of a listing, unless it is down.

**Cost.** If the listing works again, some of those questions were needless.

**Test.** `virtual.TestOddHosts`.
