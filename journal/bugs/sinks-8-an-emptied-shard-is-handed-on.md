# Two changes of workers load a recovered shard twice

Found by an independent, model-run test of the connectors.

- **How it showed:** A view had 130 for 120.
- **Cause:** Every worker got the piece `empty.N`, and one that had not committed handed it on.
- **Fix:** Only the shard's own worker gets it.
- **Test:** `sink.TestOnlyItsOwnWorkerEmptiesAShard`.
