# A dead host behind a proxy was never left alone

**Found by** an outside test of rate limits: 1,815 requests in a minute to a host that answered 521, 522 or 530, against 14 with 503.

**Cause.** Only 502 to 504 counted as "down". Cloudflare answers 520 to 530 for a server that it cannot reach.

**Fix.** Those count too. It costs nothing.

**Test.** `hosts.TestAHostWhoseProxyCannotReachItIsLeftAlone`.
