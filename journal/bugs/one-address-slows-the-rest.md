# One address's refusals slowed all nodes

**Found by** a look at `TestAnAddressThatIsRefusedAloneWaitsAlone` under other seeds, of which 52 of 60 failed. Some used none of the allowance for minutes.

**Cause.** Three things. What the first refusals had taught was never taken back. Two refusals of the one address with no success between them counted against the host again, though
the address was known to be refused alone. And that address could make probe after probe of the shut host, each of which doubled the pause.

**Fix.** The lessons are undone when the address is found out, its refusals stay its own until it is served, and another node has the first go at a probe. The first alone changed
nothing measurable; with the second, 59 of 60 seeds passed.

**Cost.** A probe can be 100 ms late if only the refused node has work. At a true unstated limit three nodes were refused as rarely as before.

**Test.** The same, now over 60 seeds.
