# A limiter that refuses with 503 got sixteen times its limit

**Found by** the independent test of the core, with a mock of nginx's `limit_req`, whose default status is 503.

**How it showed.** Up to 330 requests a second at a host that allows 20, of which 86 to 88% were refused. No limit was ever learnt.

**Cause.** Only a 429 slowed the pace, and each success raised it. The successes also kept the host from counting as down.

**Fix.** At a host that states no limit, 24 failures among 32 first tries, with successes in between, turn its failures into refusals (`budget/shedding.go`).
Twelve running end that, as an outage. So do failures that go on at the slower pace, and then the old pace is put back.

**Wrong guesses.** At 20 of 32, and for all hosts, one that failed 30% of requests at random lost half its pace in 2 of 4 seeds. Counting retries took a host with only failing accounts left for a limiter.

**Cost.** About a hundred refusals to learn the limit, and then 0.1 to 0.2%. A host that fails half of all requests at random is used about 30% less.

**Tests.** `budget.TestALimiterThatRefusesWith503IsKeptTo`, with 95% refused before. `TestAHostThatFailsAtRandomKeepsItsPace` guards the other side.
