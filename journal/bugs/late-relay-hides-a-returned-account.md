# A late relay hides an account that has returned (t-record-5)

**Found by** an independent, model-run test of the core.

**How it showed.** A second relay was 20 s late. Its copy of a deactivation hid the account for as long as the host was down.

**Cause.** Events from different relays were taken in order of arrival.

**Fix.** The state keeps the date of the last activation. An event dated before it only has the host asked, though a takedown still stands until its relay lifts it. Two events' dates are compared, and not an event's with ours, so a host's wrong clock cancels out. A relay that stamps events anew is not helped. The date is stored from version 6.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`. The exhaustive test has dated events.
