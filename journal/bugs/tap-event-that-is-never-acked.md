# One event without an ack made Tap's consumer lapse

**Found by** reading (tap-8). An independent, model-run test then found four faults in the first fix: each erasure began the five minutes anew, a kill lost a backfill's event that had just been set aside, a repo's failing events took five minutes each, and each failed try of an identity event logged a mend that failed in turn.

**Cause.** The saved position cannot pass such an event.

**Fix.** If the app acks others, the event becomes a doubt after five minutes, and nothing is saved until that is stored. Those behind it get a second each. A later mend of an identity replaces those that wait.

**Cost.** Such an event is followed by its record's latest state, and is not repeated itself. A repo that fails on more than one event a second still falls behind.

**Tests.** `TestAnEventThatIsNeverAckedIsSetAsideUntilTheAppIsMended`, `TestManyFailingEventsOfARepoHoldTheSavedPositionLittleLongerThanOne`, `TestTheMendsOfAFailingIdentityEventDoNotPileUpBeforeADelete`.
