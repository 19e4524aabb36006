# Jetstream's clients missed a backdated commit that the first load had overtaken

**Found by** reading, in the fix for commits that come before the load.

**Cause.** A first load is news only from some date. A commit with an older key or revision, which the load had and the stream brought later, was ignored like any repeat.

**Fix** (`internal/actor/streamed.go`, `internal/changelog/news.go`). Until its next commit, a repo keeps the date from which its load was news. An ignored commit that reaches further back moves the date, and an entry without changes has Jetstream send the records from there.
Consumers pass over it as they do over a repair. The second time reaches back to the first record, so a host cannot make readers go through a repo again and again.

**Cost.** Records since that date come again as creates. So do those of a repo without a commit since its load, if a relay replays a commit from before the mirror was founded. The state keeps the date until the next commit.

**Wrong guess.** Only loads with a recent revision seemed to need this. A host can backdate the revision too.

**Tests.** `TestJetstreamSendsABackdatedCommitThatItsFirstLoadOvertook`, `TestOvertakenCommitsMakeALoadNewsTwiceAtMost`, `TestRecordsThatBecomeNewsLaterAreSentUnlessTheAccountIsHidden`. The change log's random tests write such entries too.
