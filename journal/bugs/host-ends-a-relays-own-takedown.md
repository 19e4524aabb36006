# A host ended a relay's own takedown while that relay failed

**Found by** the independent test of the identity fixes. The second release has it too.

**How it showed.** A relay takes an account down. Its host then does too, and lifts that while the relay answers 503. The account was served until the relay answered.

**Cause.** Any takedown of the host's was taken for the cause of the relay's (`Explained`), and a failing relay holds only what is not explained.

**A wrong step.** Letting any failing relay hold it kept accounts hidden behind a dead relay that had only passed the host's word on.

**Fix.** `Own` records that the host has answered with something other than a takedown while the relay's stood. No later word of the host explains it then. It ends when all relays have lifted theirs.

**Options.** A list of the relays whose takedowns are their own would be more exact. But the check stops at the first relay that objects, so the list would miss the second, and err towards serving. One flag errs towards hiding.

**Cost.** If one relay's takedown is its own, and a second passes on the host's and then dies, the account stays hidden until that one answers or is no longer followed.

**Test.** `virtual.TestStories`: "a host takes down what a relay has, and lifts that while the relay fails".
