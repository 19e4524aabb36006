# A refill waited up to 27 minutes for a host that was down

**Found by** `virtual.TestRefills`, story 7, which failed in a quarter of its runs once an unrelated call had been renamed.

**Cause.** A commit on the stream clears the time since which a host has failed. The next failed listing sets it again, and at a host that is down that came up to 11 minutes later.

**Wrong guess.** We first suspected the renamed call. It had only shifted the timing.

**Fix.** If the listing is still failing, that time becomes the commit's.

**Test.** That story, repeated.
