# A few accounts whose exports fail stopped their host's repairs (crawl-1)

**Found by** an independent, model-run test.

**How it showed.** With 30 accounts that give 502, or 10 that hang, a sound repo was not asked for in ten minutes.

**Cause.** Four failures put the exports down, whoever they were for. The one probe a minute went to the failing accounts.

**Fix.** While another route of the host works, a repair or an urgent first load gets a probe after a second. The failing accounts back off by themselves, so they soon leave most probes to others. Requests that hang are passed by the rule in `one-download-stopped-a-hosts-repairs.md`.
The cost: a host whose exports are truly broken gets up to one request a second while repairs wait, where it got one a minute. Backfill still keeps to the long pauses. A repo that finds the route down still counts that as its own failure.

**Test.** `permit.TestAccountsWhoseExportsFailKeepNoOtherRepairWaiting`, and the case.
