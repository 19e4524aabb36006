# A listing that calls every account active hid a silent deactivation for good

**Found by** our own random test of next looks, which had been made to skip such hosts.

**Cause.** A row that matched the held state stood in for any question to the host. If the stream lost the event, nothing ever asked.

**Fix.** A listing with no inactive row proves nothing about status. So the host is asked about each loaded repo in turn, on a schedule of its own (`sweep/doubts.go`).
A host that has shown one inactive account is not asked.

**The first fix fell short** in three ways.
- It asked about 64 repos after a listing, at most every four minutes, since a whole round would stand ahead of repairs. A host of 1,000 took two hours. The parts are still that small, but now follow each other, so that a quiet host's turn takes six minutes.
- The next listing's row cancelled each question that was still queued, though that row was the thing in doubt. A slow host that was listed often was hardly asked at all.
- A listing just short of four minutes put the next round off to the listing after it, up to twelve minutes.

**A wrong step.** Parts were at first spaced by the allowance alone. At a host that is slower than that, or states none, they would have piled up ahead of its repairs. A part now waits for an empty queue.

**Where ten minutes cannot be met.** Such a host gives the same listing whether or not an account is taken down, and no method tells of two accounts at once. So each account costs one request.
With more accounts than ten minutes of its allowance, either the limit or the ten minutes must give. The mirror keeps the limit, and a tenth of it free. A node also hurries only 200 questions a second, as each is two writes to the log.

**Cost.** An honest host with no inactive account gets one request for each repo every six minutes: 28% of the allowance for 1,000 repos at 10 requests a second, and up to 90%. A repair there can wait six seconds.

**Tests.** `virtual.TestASilentChangeIsFoundOnAHostThatListsEveryAccountAsActive`, `virtual.TestStories` ("a large, slow host that lists every account as active ..." and "... too slow for its questions ..."), and `sweep/doubts_test.go`. `virtual.TestLookSeeds` no longer skips such hosts.
