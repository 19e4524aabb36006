# What a purge leaves behind

## The problem

A purge deleted the repo's records and gave the apps a delete for each. It trusted the apps with the rest, and left its own traces:

- `Reader.Recent` returned the person's items, since an app cannot take an item back.
- Private keys that the app did not delete came back with the account. So did index entries.
- The handle stayed in the state, and the next entry of the directory's export would have put it back.
- Frames that arrived after the purge stayed in the inbox for good.

## A new ID

Private keys can be listed by repo, so the purge deletes them. Index entries are ordered by key and cannot be found by repo without reading
the whole index. Options: a second row for each entry (doubles the largest kind of row), a generation in each key (changes every key), or a new
ID for the repo. The ID is already in each key, and a scan already looks up each ID's owner. So the purge takes a new ID and deletes the old owner row.
Nothing under the old ID can be read again, at no cost to reads or writes.

## Log items

Each item of a Go app now names its repo, in the byte that held its one flag: 1 to 4 bytes in all. Hiding is not enough, because a backup copies rows.
Trimming the log at each purge would have emptied `Recent` for everyone in the shard. So the items are overwritten in place with zeros, which keeps every
position and compresses to nothing. One pass reads the shard's log, up to 32 MB, so passes are 10 s apart and each serves all the purges before it.
Until then `Recent` filters by the list of retired IDs. Items of format 1 name no repo, and go at the shard's first purge.

## The handle

Clearing it in the purge was the first attempt, and wrong: lookups and export entries write it too. It is now cleared after every event while the
account is gone, in one place, and an account that returns is looked up again.

Format 1's purges are completed once, when a shard is first led, before it takes any event.

## Backups, once app rows were in layers

With layers, a purge became a mark that merges apply, and at full size that can take a week. A backup copies blocks as they are, so it held the person's private keys and
index entries again. At first a backup had that merge made, shard by shard, which doubled its time.
It now [filters as it copies](backups-of-changes.md#purged-people).
