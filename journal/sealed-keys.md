# Sealed private keys

A purge rests on the word of hosts and relays, and a DID can name a new host at any later time. Records can be fetched again. Apps' private keys cannot.

## Options

These were compared by reading, and only the last was built.

- **Wait days before the purge.** That breaks the ten minutes, and counters would hold deleted accounts meanwhile.
- **Keep the repo's ID.** Nothing is copied, but index entries that an app left come back for records that may be gone, and the sweep of the apps' logs, which goes by ID, could blank new items.
- **Copy the keys to the new ID at the purge.** Every deletion pays for what few need, and a draft holds the rows of one ID only.
- **Leave them under the retired ID, and copy them at the return.** A deletion costs one small row. Readers already ignore a retired ID. The row's key is the new ID, and IDs rise, so the oldest seal is the first, and the repo's state needs no field or timer.

## Choices

- The keys come back as the app's `Purge` left them, so an app that undoes each record stays exact.
- An app may have relied on the mirror to remove a key that says what it has counted. So an account that is made again at the host which announced its deletion starts with none, as before. On other returns such an app can count wrongly until it is rebuilt. That can be mended, and a lost key cannot.
- A backup still holds nothing of a purged account. It leaves sealed keys out. Its base may have older values of them, so its seals are written as ended: a restore drops the keys and never gives half of them back.
- A tombstone is sealed too, since a recovery can undo it.
- Seals begin with version 6. An older program would never drop the keys.

## Which keys come back (mends-5)

The first choice above broke released apps, which were promised that a return starts from nothing. It now holds only for an app that sets `KeepPrivateKeys`.

| Default | K168's app (counts live commits) | mends-5's app (counts each account once) |
|---|---|---|
| All keys, before the first change | right | wrong for good |
| None without the option | loses its key | right |
| All but those that the purge read (written, not kept) | right | wrong: it reads none |
| None if the purge changed a counter | loses its key once a record has a counted word | right |
| **The first change starts from nothing, and keys that it does not write follow** | right | right |

What a load writes can be made again, so it need not be kept. Two more signs show that a key is spent: the purge wrote it or acted on it, or the app passed over the purge's records and reads the return's.

**No rule is exact for every released app.** One app notes each commit in a key, and another each status. Neither touches its key in a purge or a load. The mirror sees the same calls, and the first wants its key back while the second does not.
The key comes back, since an app can be rebuilt and a lost key cannot. The last of `returnStories` shows that, and is expected to fail.
In the other direction, a key that a load does write, such as the date of first sight, starts anew without the option, as it did in the release.

## No guess at all (verify-4)

The rule above watched each app through its purge and its return, learnt the shapes of its keys, and still gave two of ten test apps a key that made them wrong. Each new sign had bred another exception.
So the table's second row now holds: an app starts from nothing unless it sets `KeepPrivateKeys`. Nothing is inferred, both wrong apps are right, and about 140 lines are gone.

- **The price** is K168's app, which loses its key unless it asks. That loss is not silent: the return logs the app and the account, if any key was left.
- **Every app's keys are still sealed.** Deleting them at the purge would be as simple, but then a return could not tell that it drops something, and an app that sets the option within the week would get nothing.
- A seal of format 6 may end in the set of apps that had not read their purge. It is passed over, and an older program reads its absence as an empty set.
- Keys that a purge writes need no deleting of their own: they lie under the retired ID, and a merge drops them with the rest.
