# A Jetstream cursor from before the mirror lost events with no signal

**Found by** the independent test of the outlets, with a cursor that a client had saved elsewhere.

**Cause.** The handshake compared the cursor with where the log had been trimmed to, which is zero until the first trim.

**Fix.** It also compares with where the log began, and sends `Jetstream-Lost-Until`.

**Cost.** A cursor from the mirror's own first second gets the header too, since cursors count whole seconds.

**Test.** `TestACursorFromBeforeTheMirrorIsToldOfItsLoss`.
