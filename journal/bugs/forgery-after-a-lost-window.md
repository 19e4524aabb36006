# A retired key signs a commit just after an outage

**Found by** `TestSeeds`, on seed 900216 of a thousand fresh ones. It failed in 5 of 32 further runs at a4313d4, and in 2 of 28 at 5a4ce58. It has not been tried on the real programs.

**How it showed.** Three of five nodes were paused for 23 s. Meanwhile an account's key was retired, and 7 s later the old key signed a commit. The directory's export lagged by 5 s.
About 2.5 s after the pause that commit was applied and sent to every consumer. It was served for about 40 s, until the copy was hidden as `desynchronized`.

**Likely cause.** The logs show that the mirror had fallen out of the relay's window, so the `#identity` event was probably lost and the forgery was not. The shard then read the stream before it had read the export up to that time. This was not traced.

**Fix.** That was the cause. See [keys-after-a-gap.md](../keys-after-a-gap.md).

**Test.** `virtual.TestAKeyThatWasRetiredInAGapSignsNothing` and `TestGapSeeds`.
