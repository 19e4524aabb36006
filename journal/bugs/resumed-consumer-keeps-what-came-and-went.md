# A resumed consumer keeps what came and went in the lost time

**Found by** the list of known bugs (K104), and shown by an independent, model-run test of the clients and connectors.

**Why no event can name the record.** Take two pasts. In one, a post is made after the backup, sent, and deleted while the mirror is down. In the other, a post with any other key is.
Once the relay's window has passed, the backup, the host's export and the directory are the same in both, but for the revision's date. A client sends only ids, which the backup cannot turn into keys. So the mirror sends the same in both, and cannot send the right delete.

| Way round | Why it is worse |
|---|---|
| Send `deleted` or a purge before each repo | It is the only word of Tap's that clears unnamed records. But apps also drop what they keep beside the records, such as a user's settings, which is why their operator chose `resume` over `drop`. Nor can it name an account that came and went. |
| Do so only for repos that changed in the lost time | Those are the active users. |
| Refuse `resume` | It is the only way on for an app with data of its own. |
| Keep the keys that were sent outside the backup | A restore follows the loss of all nodes, so each event would have to wait for a write to a bucket, which not every mirror has. |

The mirror never goes on by itself: it refuses such a consumer until an operator chooses. `drop` is exact, and so is a feed consumer that asks for `replace` and keeps its cursor.

**Tap** is no longer resumed after a restore (`TestTapCannotBeResumedAfterARestore`).

**The attempt for other consumers.** The same refusal for every name is one line in `CheckResume`. It was built, and ends the wrong answer. It also failed five of the tests of restores in `internal/upgrades`.
Three are the released backups, as a file, a chain and a bucket: their consumer without a cursor can then never get its backlog, though nothing at all was lost. That is every planned move by a backup.
A restore cannot tell that case from a loss, and only the operator can, which is what `resume` says. So it was taken out again. The command now states the risk in its reply.

**Fix.** So the operator must say it. After a restore or a recovery, `resume` is refused unless it comes with `--nothing-lost`. The released backups' consumers go on with that.
The node that takes the order checks it, so nothing new passes between nodes. A node of an earlier release does not check.

**Cost.** A script that resumes consumers after a planned move must add the flag.

**Tests.** `TestAConsumerIsResumedAfterARestoreOnlyIfNothingWasLost`. An operator whose word is wrong still gets the wrong answer, and nothing can show that: `TestAResumedConsumerKeepsNoRecordThatCameAndWentInTheLostTime` is expected to fail.
