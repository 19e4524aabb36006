# Repairs on a slow host waited half a minute behind questions

**Found by** the audit: `drill --timeline chain --seed 52605 --cores 2 --record=--rate=1000 --record=--repos=5000`, at 2710010. The same run had passed before [hosts that list every account as active](listing-calls-every-account-active.md) were asked about each.

**How it showed.** From two minutes after the start, 183 commits in repair took up to 21 s, accounts that had returned stayed hidden for up to 18 s, and two searches left one out.

**Cause.** The questions come in parts of up to 64, and a repair queues with them. Those hosts had 81 repos and allowed 1.2 requests a second, so a part took over 30 s. The first part is due after two minutes.
With the fix the same drill passed, and its longest lag there was 2.9 s.

**Fix.** Under 8 requests a second a part is two seconds of the allowance, and the parts come more often, as they already did for a host that had refused. A lower class for the questions would be the full cure, and was too large a change.

**Cost.** One question precedes each part, so the slowest hosts get half as many again.

**Left.** Where those would not fit in a turn (over about 250 repos at 1.2 requests a second), parts stay at 64. At 10 requests a second a repair can still wait 6.4 s.

**Test.** `virtual.TestARepairOnASlowHostWaitsForFewQuestions` failed 3 of 3 without the fix, and passed 20 of 20 with it.
