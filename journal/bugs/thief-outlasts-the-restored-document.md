# A thief went on signing after the owner had put the first document back

**Found by** the independent test of the sync engine, with a `did:web`. The fix for [removed operations](removed-operation.md) had caused it.

**How it showed.** A thief showed their key and host, and committed. The owner restored the document, announced that, and did not post. Nine minutes later a new commit of the thief's was applied.
P2 lets the old key be believed only until an event comes, or without one for a sweep and five minutes.

**Cause.** A former host at an earlier revision was taken to hold only the copy that the account had left there. That overruled the document, and the held key stayed in use.
But after a theft the owner's host is exactly that. A real move with a stale document looks the same, so neither key may be trusted.

**Fix** (`internal/actor/answer.go`). No key is used until the named host has a new commit, or the document agrees with the held identity again. If that host's commit disavows the held one, the copy is [hidden](thiefs-commit-is-served.md) meanwhile.

**Siblings,** all fixed:

- The same happened to a `did:plc` whose thief's operation the directory had removed.
- A `did:web` was also overruled if the owner's host refused the account, or had not signed with the restored key. Now it never is.
- A thief who had changed only the key signed nothing more, but their records were served for an hour.
- Only its host's word had a `did:web` read again, so a thief whose host listed nothing was believed until an event came. Now a commit waits for a document that is 15 minutes old to be read.

**Cost.** While a `did:web` serves a stale document, its commits wait. If the former host still serves the account too, it is hidden. Each such repo costs a lookup and the start of an export every minute.
If its site is down when a commit has it read, the commits wait [for five tries](what-the-fixes-of-thefts-left.md).

**Tests.** `internal/actor/restored_test.go`.
