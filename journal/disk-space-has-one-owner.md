# Disk space has one owner

## The problem

An independent, model-run test filled small disks in four ways (stress-2, -4, -5 and -6). Each kind of work had a mark of its own, or none, and
waited for room with no end. A large fetch waited while its own temporary file held that room.

## The design

Package `diskspace` derives every mark from the reserve. Large fetches claim room, on every replica, and give up if it goes. Inboxes have a share.
Compactions and merges keep their own rule, from the same reserve: they already fail rather than wait.

| Question | Options | Chosen, and why |
|---|---|---|
| How a fetch avoids waiting for itself | Only reserve; only give up at a mark; both | Both. The copy's size is a guess (the export's), since the apps' rows are unknown, and other programs and other leaders write too. Giving up alone would take the disk to its mark at every try. |
| When the copy is claimed | With the download; before it is written | A first load claims it as it downloads, to fail early. A repair claims it only once its difference is known to be large, so a lost delete in a large repo needs room for the file alone. |
| Other replicas | A new flag in heartbeats; the survey's call | The survey: it has the bytes and needs no new encoding. It is asked before a copy of 16 MB or more, and twice a second during it. |
| The inboxes' bound | One count for the node; a share for each shard | A share. A node also stores the frames of shards that others lead, and only a leader can drop one. |
| Shown accounts' inboxes | The share always; only on a tight disk | Only under twice the reserve. With 256 shards the share is 4 MB, and a dropped frame costs consumers its commit and a damaged repo its way back. |
| A labeler's history on a low disk | Wait with no end; 2 s for each batch | 2 s. After any restart the live labels are behind some history. |

None of the losing options was built, so they have no numbers.

## Costs

- A large repair stops at 2 GiB free on a large disk, where its file could grow down to 1 GiB. One replica that is short of room holds it up, unless that one is full.
- The copy is taken to be as large as the export, so a mirror of few collections may refuse a repo that would have fitted.
- A new leader reads its shard's inbox rows once, in the background. A frame that waits costs one `statfs`, once the shard has 64 KB of them.
- A labeler's history goes on at 1,000 labels a second on a low disk.

## Left

- Fetches under 16 MB claim nothing, and files under 16 MB are not counted. A download keeps up to 32 MB in memory first.
- Inboxes go by the leader's disk. Those of shown accounts can fill a follower's that is much smaller.
- Frames that were kept before this change stay until their account is shown or purged.
- The random tests have no small disks.
