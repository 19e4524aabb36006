# Jetstream's clients were not told that they had missed events

**Found by** an independent, model-run test of the core (core-3), and the list of known bugs (K102).

**Cause.** The socket was closed a second after the refusal, so a slow client's next ping drew a reset, which discarded it. When it came back, only a header told of the loss, and libraries hide that.

**Fix.** The node keeps the socket until the client hangs up, for an hour at most. The first protocol now also begins with a message of the kind `info`, if the cursor is this mirror's and events after it are lost.

**Not chosen.** After a refusal, an unchanged client would bring the same cursor for ever.

**Left.** A library that drops unknown kinds still shows nothing. Jetstream itself has no such message.

**Tests.** `TestAClientThatIsBehindStillHearsThatItHasLapsed`, `TestAClientThatSeesNoHeadersIsToldThatItsCursorIsTooOld`.
