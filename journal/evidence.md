# Evidence and one verdict, for identities and account status

[docs/internals/accounts.md](../docs/internals/accounts.md) and [docs/internals/identities.md](../docs/internals/identities.md) have the rules. They replace those of
[identity-order.md](identity-order.md) and part of [account-status.md](account-status.md), which are last seen in 137e834.

## The problem

Of 305 bug notes, 48 were about these two subjects, and 18 of those blamed an earlier fix. The state held conclusions (`Shown`, `Twice`, `Own`, `Outdone`,
`Shunned`, `Doubted`) that every other event had to keep true. Eleven known bugs were left, and two of them had already been "fixed" into each other.

## What was chosen

| Subject | Before | Now |
|---|---|---|
| Order of identities | Documents placed by their values, with logs read on suspicion | The log first. The directory's date decides |
| A removed operation | Up to 128 pages of the export searched for an undated change, then the host | One page at the held date. The host is heard only if the export cannot say |
| Status | One string that nine parties overwrote, with a second one beneath it | The host's word, each relay's takedown and the operator's order, apart. `Decide` derives the status |
| A thief's copy | Four flags, set wherever an account might be shown | One `Standing`. The doubt is derived at the only place where a hiding ends |
| A purge | The host's word, with exceptions for web pages | Two witnesses |

**The aim was to halve the state, and that was missed.** Fields went from 106 to 95, and flags from 34 to 21. Of the flags about identity and status, 14 went and one came.
About fifty fields serve the copy, the change log and the backoff of fetches, which this did not touch.

Rows now leave zero fields out, behind one bit each. Over 14,865 distinct states of the old tests the mean fell from 429 to 397 bytes. The signed commit and the key are most of the rest.

## Options that lost

These were rejected on paper, or by a test within minutes, and have no commit of their own.

| Option | Why not |
|---|---|
| Never read a document for a `did:plc` | Replicas without logs exist, and a `did:web` needs the undated rules anyway. Sharing them costs a few lines. |
| An operator's reset after a removed operation | Nobody would know to give it. |
| Times in place of the lookups' numbers | An event and a lookup share a millisecond all the time in virtual time, and it saves one field. |
| Order the export's entries by date alone | Mocks make two operations in a millisecond. The number decides within the export, and a tie between sources costs a lookup. |
| Store each operation's CID, to see a recovery in the export | It costs bytes in 40M rows. A key that changes twice within 72 hours costs one lookup instead. |
| Purge a silent deletion only after a day | It would have undone the ten minutes for every well host. The listing is a second witness. |
| Make commits wait for a lookup once their key is 15 minutes old | At 300 lookups a second, a million busy repos would wait 55 minutes in every outage of the export. Only a gap, or a `did:web`, makes them wait. |
| Doubt every copy that lacks the key at `unhide`, and add `--force` | An idle account that once changed its key would stay blocked while its host is down. `hide` now records that the copy was being served, and any news takes that back. |
| Hide on every denied export | It hid listed accounts during maintenance, as it had once before. A host whose listing fails too gets a quarter of an hour. |

## Old rules against new

The same 2,000 seeds of `TestAnyHistoryIsSafeAndConverges` ran under both. That world has neither logs nor an export.

| Seeds | Difference | Judgement |
|---|---|---|
| 1,809 | None in what the apps were told | |
| 169 | The same end, by other steps | Lookups come at other moments, so the seed's later draws meet other requests. I read nine, and all were sound. |
| 18 | The account ends inactive under both, with another revision or none held | The same cause. |
| 2 | A purge and a new load became a hiding | Intended: the host alone had denied the account, and it came back. |
| 2 | An account that was never loaded ends `deleted`, not `deactivated` | Nothing is held either way. Not traced. |

Fetches were level (2,853 and 2,848). Lookups rose from 14,424 to 18,315, mostly, I believe, because an undated change no longer counts as the announced one. That was the flag `Shown`.

The written stories kept their outcomes, but for these:

- A `did:web` whose site is down gets no commits once its key is 15 minutes old. Five failures used to let them through.
- A probe that keeps failing goes on, at most six hours apart.
- A tombstone or a move that only a document shows is ignored while there is a log. Those stories now use a directory without one.
- A tombstone that the export shows and the log lacks hides at once, and purges after five minutes. The document that used to confirm it is no longer read.
- An account that returns with a later revision under a new key stays hidden until a commit or a fetch bears the copy out. The fetch waits 3 s for that commit, so that a move need not cost one.
- Four tests allow more lookups. Two count the looks after a change, which bound a silent removal. One has a chosen repo with no export, whose routine lookups
  the old rig never made. In the last, an event at a directory with neither logs nor an export costs six, not two, since nothing dates the change that has shown.

## The exhaustive tests

`exhaustive_test.go` visits every state within some moves, four by default. With `-depth 6` they passed 2.2M states of identities and 1.2M of accounts, in 77 s on four shared cores.

They found no fault in the rules, and two in my statement of them. A host's takedown makes a relay's count as its echo, so the host can end it while
that relay answers nothing. And whether a purge has happened does depend on the order of words, since it is final; whether the account is shown does not.

## What an independent test found

It ran 36 stories under 50 settings on the real programs. The small worlds had missed these, since gaps were only in the one for identities, and neither had old rows.

| Find | Cause |
|---|---|
| A living account was purged: a move in a gap, no export, and lookups that lag | Only an event that came held a purge, not one that a gap may have hidden. |
| An account with no host stayed served if its deletion's event was lost | Nobody was left to ask. It is now hidden. |
| A change was missed that was announced just as the export failed | The export still counted as followed, so no further look was planned. |
| Thefts that the release had seen stayed served | Old rows had no looks planned. One pass after the upgrade gives them one. |
| A former host was believed while the export merely failed | I had let the present host's denial stand in for the export, and edited the old test's scene to fit. The rule and the edit are gone, but for a directory that has no export. |

## Traps

- Once purges could wait, a host that has only `getRepo` denied the account twice, which counted as refusing the export, and it was not asked again for six hours. Two of 1,000 seeds showed it.
- An independent test found that a denial was dropped if the lookup after it failed, so a `did:web` whose site had gone stayed served. The release did the same. Only the purge needs that lookup.
- The queue, timer and tally rows of a repo are derived from its state, so a lazy migration must give the same ones, or leave rows that nothing deletes.
  All 14,865 old states were checked for that, and for their status. A twentieth of them are in `store/testdata`.
- A lookup is dated by its request. Then one that takes over 2 s can never be "at most 2 s old", so that one rule goes by the reply.
- A refused fetch counted as a failed check if one was pending, and was then tried again at once. It had always been so, and showed only when failures began to be counted for something.

## A second try at the state's size

**No stored field went: there are still 95, and 21 flags.** I went through them for conclusions that could be derived, on paper.

| Candidate | Why it stays |
|---|---|
| `Review`, `Behind`, `Forced`, `Stage` | The queue and timer rows on disk were derived from them. Dropping one needs a pass that rewrites the indexes of every old shard. |
| `Status`, `TellStatus`, `TellIdentity`, `Withdraw` | They are what apps have been told, which no evidence gives. |
| `HostHidden` | It follows from the shard's list, but a repo's queue must follow from its row alone. |
| `Tombstoned`, `Claimed`, `Rival`, `RefusedRev` | Each could hide in another field's values, which would move the count and nothing else. |

A field that is zero costs one bit, so the count says little of the bytes. Two things were stored twice: the root, which the signed commit repeats (61 bytes with its framing), and `Seen` once the copy has reached it (9).
The first takes the mean of the rows in `store/testdata` to 358 bytes; format 3 has 431. No speed was measured.

The rules that order a contested answer are now in `contested.go`, and those for an evasive host in `inquiry.go`, apart from its requests.
