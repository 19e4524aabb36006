# A node that loses the relay in silence makes commits 6 to 8 s late (open)

**Found by** the independent test of the promises. Nothing is lost or wrong.

**How it shows.** Packets between one node and the relay vanish, with no reset. Commits were up to 6.9 s late with five nodes, and 8.2 s with three, where P4 says 5 s.

**Cause.** A silent connection counts as working for 3 s. Only then do the followers begin their wait of 3 s, or a node of a small cluster its 5 s before it borrows.

**Not fixed.** No change was tried. Shorter waits would have every node dial the relay at each short stall, and a node borrow at the end of each outage of the relay.
A fix should ask the other nodes for their newest seq once the stream has been silent for a second. One that is ahead shows at once that the relay is not merely quiet.

**Test.** `virtual.TestCommitsAreOnTimeWhenOneNodeLosesTheRelayInSilence`, expected to fail.
