# An old disk served alone if its layout had a dead member

**Found by** an independent, model-run test of replication (quorum-2).

**How it showed.** A disk was copied while its node was the only voter and another member was dead. The cluster grew at new addresses, lost power, and that node started first on the copy.
It served an erased account and confirmed a `hide` that was then lost, although `--join` named the new peers.

**Cause.** The wait for peers that the disk has never met applied only to a layout of one row.

**Fix.** It applies to every replica that is its group's only voter, whatever else the layout lists. The node greets until one answers.

**Cost.** Such a node waits for a peer or `trust-disk` if `--join` names a machine that is yet to be started, as a lone one did already.

**Test.** `cluster.TestADiskFromWhenTheOnlyOtherMemberWasDead`.

## Open: growth at addresses that the disk knows (K160)

A cluster shrinks to one voter, whose disk is copied. It grows again at the addresses of its dead or removed members, and the copy then starts alone.
Its disk, its flags and the silence that it meets are those of a plain restart just after the shrinking, which must go on (history-4). So either both wait or neither does, and for now neither does.
`cluster.TestADiskFromBeforeGrowthAtTheSameAddresses` shows it, and is expected to fail.

**Fixed for copies of files.** The disks are the same only in their bytes. `raft/mark` holds its own time of birth, which `cp`, `tar` and `rsync` cannot keep. A directory whose mark does not fit waits for every address in `--join`.
Inode numbers were passed over because they are reused, and change times because `chown` moves them. `engine.TestOnlyACopyOfAShrunkenClusterWaitsForRemovedAddresses` shows it.
Still open: a volume's snapshot, a file system with no times of birth, and a copy made by a release that wrote no mark.
