# After a resume, one of Tap's ids named two events

**Found by** an independent, model-run test of the sinks (sinks-7).

**How it showed.** An account that had no copy at its turn returned. A second reading left its status out, and all later ids moved.

**Cause.** A load's entry does not keep the account's former load number, so the turn looked obsolete.

**Fix.** For a resumed reader of ids, a turn counts whenever the account had no copy then, which every reading can tell. An account that was purged twice may thus be told twice.

**Test.** `TestAnAccountsReturnMovesNoIDOfAResumedTap`.
