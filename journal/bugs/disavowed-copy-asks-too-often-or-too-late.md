# The host of a disavowed copy was asked without end, or too late

**Found by** the independent test of the identity fixes, as two finds. Fixes of this round caused both.

**How it showed.** A robbed account with one waiting frame, which its host then took down, cost a lookup and a check every 2 s for good.
And one stale read of an honest `did:web` that had moved hid it for five minutes, although the next read was right.

**Cause.** A lookup had the host asked exactly if a frame waited. A denial causes a lookup, and a hidden account's frames stay, so the two called each other. With no frame, nothing asked the host.

**Fix.** A lookup has the host asked if it ends a doubt about the key, or if a frame waits and the host's last word was no denial.

**Cost.** One check for each doubt about a disavowed account's key.

**Tests.** `actor.TestARobbedAccountThatItsHostHidesIsNotAskedAboutForEver` and `actor.TestOneStaleReadOfADIDWebHidesItOnlyUntilTheNext`.
