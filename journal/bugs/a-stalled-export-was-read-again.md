# An export that fell behind its stream was read again from its start

**Found by** an independent, model-run test of the core (core-1).

**How it showed.** During that reading, retired keys signed commits.

**Cause.** The stream had moved the cursor past what polls showed, and 60 such polls passed for another numbering.

**Fix.** The stream is followed meanwhile, and a new connection to it that repeats our last entry proves the numbering.

**Tests.** `identity.TestAnExportThatIsBehindItsStreamIsNotReadAgain`.

**Left.** If the stream fails too, while the export is still behind it, the reading starts over as before. Reading newest first would not mend that: it would put every busy repo on lookups for the 18 hours.
