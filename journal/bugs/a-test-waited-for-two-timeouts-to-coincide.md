# A test waited for two timeouts to coincide

**Found by** repeating `replica.TestAnEntryWhoseBodiesNeverCameIsReplaced` on crowded cores. It takes 2 s alone, and once passed after 226 s. Of 24 copies at once, 11 were still in `sideLoad` after 15 s.

**Cause.** It stalled all streams, and then waited without a limit for its bodies to spread. By reading, that happens only if both followers give up their pulls between two announcements, which are 50 ms apart. Once their timeouts are out of step, that is left to chance. The leader is right to go on waiting.

**Fix.** The test proposes the entry without waiting, and asserts what it did before. 96 runs, 24 at once, each passed within 2.6 s.
