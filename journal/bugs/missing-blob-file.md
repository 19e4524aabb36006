# A missing blob file crashed the node, and was never healed

**Found by** the independent test of disks.

**How it showed.** The node passed `/readyz` with no alert. Reads panicked in their handlers, and the first `getRepo` ended the process.

**Cause.** Our guard sat in the file system's `Open`. Pebble lists the directory once, at its start, and does not try to open a file that was not
in the list; it reports that itself, and panics. The old test removed its file after the start.

**Fix.** The read-only open at the start compares the manifest's blob files with the directory. The lost ones are reported at once, and are
added to the list that Pebble sees, so the guard meets each read. The review proposed empty files in their place, but a start that is refused later must change nothing.

**Cost.** The second open, which `refused-start-deletes-the-store.md` needs too.

**Test.** `store.TestABlobFileThatIsMissingAtTheStartIsReported`.
