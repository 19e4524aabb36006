# A node that loses the relay in silence makes commits 6 to 8 s late

**Found by** the independent test of the promises. Nothing is lost or wrong.

**How it shows.** Packets between one node and the relay vanish, with no reset. Commits were up to 6.9 s late with five nodes, and 8.2 s with three, where P4 says 5 s.

**Cause.** A silent connection counts as working for 3 s. Only then do the followers begin their wait of 3 s, or a node of a small cluster its 5 s before it borrows.

**Fix.** Shorter waits alone would have every node dial the relay at each short stall. So after a second of silence a node of a small cluster asks the others for their newest seq, and borrows from one that stays ahead for a second.
In a large cluster nobody else has a connection, so the reader has up to three others try, once, and only if the stream had 20 frames a second. A slower stream keeps the old waits.

**Test.** `virtual.TestCommitsAreOnTimeWhenOneNodeLosesTheRelayInSilence`, with three nodes and with five. The second at first passed without the fix, because its helper polls once more after the deadline.
