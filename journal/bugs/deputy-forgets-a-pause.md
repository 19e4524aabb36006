# A pause that a host asks of a deputy is forgotten (K154)

**Found by** reading.

**How it showed.** The returning owner's first request could fall within the host's `Retry-After`.

**Cause.** A deputy can save nothing.

**Fix.** As it leaves office, it reports its pauses to the owner, in a form that older programs ignore. A deputy that dies still loses them.

**Test.** `permit.TestAPauseOutlastsADeskThatCouldNotSaveIt`.
