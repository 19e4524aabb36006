# An entry that was overtaken on the export's stream was never read

**Found by** an independent, model-run test of the core (core-4).

**How it showed.** The retired key was still believed.

**Cause.** Any higher number moved the cursor.

**Fix.** Only the very next does. After a hole the export is polled, once a second.

**Tests.** `identity.TestAnEntryThatTheStreamPassesOverIsPolled`.

**Cost.** A directory that leaves many numbers out is polled as if it had no stream.
