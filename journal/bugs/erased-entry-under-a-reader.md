# Deleting one account lost records of another

**Found by** the independent test of Tap and Jetstream.

**How it showed.** A reader was in the middle of a large change when that repo's entries were erased. It went on from the same path in the *next* entry, so a bystander's first records never came, on the feed, Tap and Jetstream.

**Cause.** A request said where to go on by a path alone, "in the change after this position". Nothing tied the path to its entry.

**Fix.** A page that breaks off sets the position to just before its entry. `Read` is interrupted if the next entry is another, or if there is none, and the reader takes the change again from its start. No cursor changes, and it costs nothing.

**Tests.** `changelog.TestALargeChangeThatIsErasedUnderAReaderIsInterrupted`, and the random `TestAConsumerEndsExactWhenEntriesAreErasedUnderIt`. The older random tests erased only what all had acked, one purge at a time.
