# The removal of a dead voter of two can time out

Found by CI, once, under the race detector.

- **How it showed:** `remove` gave "the membership group did not answer" after 30 s.
- **Cause, by reading:** the survivor was told to go on once, after one survey. Nothing repeated that if either failed.
- **Fix:** it is repeated each second while the request waits, as an operator would repeat the command.
- **Test:** `cluster.TestANodeThatDiesWhileAnotherIsAwayIsRemovedOnceThatIsBack` failed in 3 of 48 runs under the race detector, and in none of 48 with the fix. No test forces the first try to fail.
