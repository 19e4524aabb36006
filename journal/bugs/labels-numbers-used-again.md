# A labeler that used its numbers again lost labels (reads-5, outside-1, L3)

**Found by** an independent, model-run test of reads, and of outside services. After a labeler was restored from a backup, labels under reused numbers never came, and the status said loaded.

**Cause.** The follower resumed after the saved number, and took only `FutureCursor` for a new sequence.

**Fix.** A place has a mark of its frame (version 6). A connection begins one frame early, and any difference, silence or step back has the history read again.

**Tests.** `TestALabelerUsesItsNumbersAgain`, `TestASoundStreamIsNotReadAgain`, `TestNewLabelsDoNotWaitWhileAHistoryIsReadAgain`.
