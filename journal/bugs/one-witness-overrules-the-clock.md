# One server's wrong clock overrules a node's right one (t-record-3)

**Found by** an independent, model-run test of the core.

**How it showed.** With the directory's date 2 h fast, rankings were empty and revisions from the future were applied.

**Cause.** A node believed the witnesses that it happened to have called, often one.

**Fix.** Each node asks all of them at its start and every hour, unless two have spoken. Until then one alone corrects nothing. If all but one are down, that one is still believed.

**Test.** `virtual.TestARelaysWordCountsInItsOrder`.
