# A pause froze a ranking (reads-11)

**Found by** an independent, model-run test of reads. 8 s of pause gave 82 s of rest.

**Cause.** The pause counted as work.

**Fix.** Work is added up by the step, and a step of over 200 ms counts only as the longest so far.

**Tests.** `TestAPauseIsNoWork`.
