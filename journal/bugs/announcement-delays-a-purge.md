# An announcement that changed nothing held a purge for five minutes

**Found by** CI, and on the list of known bugs. The account was hidden meanwhile.

**Cause.** An old host says the same of an account that has moved, and the directory may be five minutes late in showing the move. Only the clock ended that doubt.

**Fix.** A host announces an operation after the directory has taken it. So the doubt ends once the shard has had an entry of the export that is dated over 5 s after the event.
The host is asked again after 10, 20, 40 s and so on.

**What is left.** With no export, or no later entry, a directory that is late gives the same replies as one with nothing to tell. The purge then waits its five minutes, which is within the promised ten.

**Cost.** Up to five more questions to the host.

**Test.** `virtual.TestStories`: "an announcement that changes nothing comes before a deletion".
