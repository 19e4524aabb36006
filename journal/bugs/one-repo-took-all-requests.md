# A webhook that hung on one account held up all others

**Found by** an independent, model-run test of the sinks (sinks-9).

**How it showed.** One repo's 300 records took all 128 requests for 30 s at a time.

**Cause.** Nothing bounded a repo's share.

**Fix.** A repo starts with one request, earns one with each success up to 64, and loses half at a failure. Repos whose requests fail slowly share 64. A fixed bound would either slow a large repo or let a few silent ones take all.

**Test.** `TestReposOnWhichTheAppHangsLeaveRequestsForTheOthers`.
