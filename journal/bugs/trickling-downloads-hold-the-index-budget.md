# Trickling downloads could keep large repos from loading

**Found by** a review of what the mirror assumes of others. It has been reproduced in a test of the package, and not on the programs.

**Cause.** All indexes of over 100,000 blocks share one budget, in order of arrival. A body stays alive at 4 KiB/s, so a stranger could fill the budget and keep it.

**Fix.** When a brisk download finds no room, every large one that brings under 1,000 new blocks a second ends at its next block. Blocks are counted, not bytes, since a CID cannot be compressed.
To keep the room a stranger must now send fast, and then soon meets the limit of 24M blocks. A slow download that is refused ends no other, or slow honest ones could end each other for ever.

**Options that lost.** A share for each host, since hosts are cheap. Mapping the index to a file, since a full disk would then end the process.

**Cost.** While the budget is contended, a large repo on a host that sends under about 300 KB/s waits.

**Test.** `spool.TestATricklingDownloadGivesUpRoomThatAnotherWants`.
