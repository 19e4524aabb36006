# Two salvages that end together do not add up

Found by an independent, model-run test of backups.

- **How it showed:** Both succeeded, and the folder restored 120 repos of 200.
- **Cause:** Each looked, and then wrote with no second look.
- **Fix:** Each waits until its own manifest is listed, reads those that have appeared, and writes again until the newest has the best of every shard. The last to write sees them all. Left: two that pick the same millisecond of a scattered ID, about one in a thousand of those that end together, can still overwrite each other.
- **Test:** `salvagesEndTogether` in `virtual.TestWritersOfOneBucket`.
