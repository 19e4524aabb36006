# A former host that was a source hid the account for good

**Found by** the independent test of the sync core. The old host took its leftover copy down, and the account read `takendown`.

**Cause.** Every source but the present host counted as a relay.

**Fix.** A source has no say if it is a host, which lists no other hosts and answers `getRepo` itself, and the DID has named it before. The DID's past alone would not do: anybody can name a relay as their host for a moment.
The first fix went by `listHosts` alone, and the test of that fix escaped a takedown so, at a relay whose `listHosts` answered 404.

**Cost.** A read of the DID's log when such a source tells of a takedown.

**Test.** `virtual.TestStories`: "a former host that is a source takes its copy down", "an account has once named as its host ...".
