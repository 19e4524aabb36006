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

## Open (mends-5)

An independent, model-run test showed that price: an app that counts accounts down in `Purge` and leaves its key is one short after a return.
Dropping the keys that a purge has read was written, and not kept. That app reads none, and another would lose a key that it had only looked at. An option for each app is left to try.
