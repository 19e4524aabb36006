# A maintenance page made the mirror forget a host's limit

**Found by** seeds 556 and 70305 of the runs in virtual time, two of about a thousand fresh ones.

**How it showed.** A host with a stated limit answered with a web page and no rate headers for some seconds, while its limiter went on counting. It then refused up to six requests.

**Cause.** Sixteen successes without headers mean that a host has dropped its limit, and the pages counted as successes.

**A half fix.** Keeping the limit cured 70305, but 556 still failed 2 runs of 10. With no count to go by, the window that the mirror assumes drifts from the host's, and a new owner assumes a fresh one.

**Fix.** A 2xx of type `text/html` without rate headers leaves the limit standing, and is charged as four requests. Both seeds then passed 40 of 40.

**Cost.** A host that labels its JSON as HTML, and stops stating a limit that it once stated, gets a quarter of that limit.

**Its test found a second way.** With a long window, a page on one route looked like proof that the routes are counted apart, which emptied both ledgers: 8,100 requests where 30 were due.
Pages are no evidence of that now (`TestAMaintenancePageDoesNotPartAHostsRoutes`).

**Test.** `budget.TestAHostBehindAMaintenancePageKeepsItsLimit`, which also fails with a charge of one.
