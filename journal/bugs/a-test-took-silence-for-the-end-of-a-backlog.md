# A test took silence for the end of a backlog

**Found by** the full checks, once, under the race detector: `TestRestoresAReleasedChainOfBackups` got 15 of 53 changes.

**How it showed.** The list ended between the two parts of one large snapshot.

**Cause.** The test's reader stopped after four empty messages, which is two seconds. The feed promises no such end: a shard that waits for its disk
sends nothing meanwhile, and nothing comes between the parts of a change. The product lost nothing.

**Wrong guess.** A lack of CPU: six copies of the race build on one core all passed. What repeats it is a slow disk:
`strace -f -e inject=fdatasync:delay_enter=2500000:when=5+14` gave 12 of 53.

**Fix.** The reader goes on until it has as many changes as the fixture lists, and only then waits for quiet, to catch any extra. The comparison is unchanged.
With that stall at six offsets, the old test failed twice and the new one never.
