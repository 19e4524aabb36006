# A listing went on after its host was banned

**Found by** the independent test of the sync core: 17 requests a minute to a host shown as `banned`.

**Cause.** The owner only stopped starting listings.

**Fix.** It breaks the running one off. That carries on from its cursor if the ban is lifted. It costs nothing.

**Test.** `hosts.TestABanBreaksOffTheListingUnderWay`.
