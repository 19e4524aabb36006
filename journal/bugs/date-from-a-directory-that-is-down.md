# A node with a slow clock rejected commits for a minute

**Found by** a fresh seed, 8205111, which failed five times in nine. Intact commits came as one difference, after six fetches of each repo. The records were right.

**A wrong guess.** The directory was down, so the commits seemed to be waiting for keys. But the fetches failed for a minute after it was back, and ended in the second when one node logged that its clock was an hour slow.

**Cause.** That node had just restarted, and made no request to a relay. It asked only the directory for the date, and again only after a minute. Commits wait 20 s for the date, and are then rejected as from the future.

**Fix.** If the directory gives no date within 2 s, the relays are asked. When commits come, one of those is up.

**Test.** `virtual.TestNodesLearnTheDateWhileTheDirectoryIsDown`.
