# An announced deletion stayed unpurged for minutes

**Found by** an independent, model-run test of sealed keys, as a lead. Its case `seals` showed it in three runs of three, once it no longer erased such accounts.

**How it showed.** The account was hidden at once, and "may have moved" for up to five minutes, although the directory was busy.

**Cause.** Each had had an `#identity` event that no operation accounted for. A purge then waits until the export has passed the event. The shard judged that by the last entry for one of its own DIDs, and forgot even that at a restart.
Besides, a denial that came before the export's first poll put the next question off for the whole five minutes.

**Fix.** Each poll that reaches the export's end tells every shard how far it has come. The question is repeated at doubling intervals also while the export is away.

**Wrong guess.** That the state lost `Hosted` in a restart. A build that printed the evidence showed otherwise.

**Tests.** The two stories of `virtual.TestNoWaitOutlastsItsReason` with a deletion.

K189's drill waited two minutes, so this or a quiet directory would explain it. That drill was not run again.
