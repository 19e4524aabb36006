# Who decides an account's status

[docs/internals/accounts.md](../docs/internals/accounts.md) has the rules. This is how they were chosen.

## The problem

Four faults were reproduced from outside, and had one cause: an answer was believed without asking whose it was.

| Fault | Cause |
|---|---|
| A third party's `RepoNotFound` purged an account | The HTTP client followed a redirect and forgot that it had. The status methods and the listing had the same flaw. |
| A new mirror served what its relay had taken down or banned | Only the stream was heard. |
| A lifted takedown stayed while the relay's `getRepoStatus` failed | One flag said that a relay had objected, but not which, nor that it had since taken that back. |
| A refused account was fetched at every listing | Before the first load, a listing could overwrite the host's own answer. |

The simulator's servers never contradicted each other, so no checker saw any of it. Each change of status now names its party, and one
table says what that party may do. With any one of eight parts of the fix switched off, a test in `engine/status_test.go` fails.

## Redirects

The first idea was that a permanent redirect hands over the host's authority and a temporary one does not. It was dropped, since
nothing makes a host choose its code with care, and a purge cannot be undone for an app's state. So no redirect target decides anything.
A redirect within the host counts as the host's own answer only if the method and the DID stay the same at every hop.

That leaves a host that has moved to another name and redirects everything. If its targets were just ignored, an account that was once
deactivated would never return. For such a host the latest event or row decides, short of a purge. Its deleted accounts are purged only
[on three parties' word](bugs/deleted-accounts-stay.md).

## `NotFound`

Adding the name to the list of verdicts looked like a one-line fix. But a server may give the same reply for a method that it lacks, and the first
status check would then purge a live account. Only `getRepo`, which every host has, is believed. When both status methods are missing,
`getRepo` is asked and its body is not read. That also lets accounts return on such hosts, which they never did.

## The window before a relay's list is read

The real list has 42M rows. At the 1.8 pages a second reported for hosts, that is 6.5 hours (arithmetic).

| Option | Verdict |
|---|---|
| Load at once, and hide later | Serves taken-down accounts for hours. It remains the fallback for a relay that answers nothing. |
| Load nothing until the list is read | Safe, but idle for hours, and for ever if the list fails. It remains, for two minutes, for a relay that has a list and cannot be asked. |
| Load hidden, and show each account when its row passes | A write for every row, and every app sees each account change status. Not built. |
| **Ask the relay before each first load, until the list is read** | Chosen. It also serves a mirror of chosen DIDs, which should not read 42M rows. |

Reading the reference relay's source showed a wrong assumption: its `listRepos` leaves inactive accounts out, so its list tells of no takedown at all,
while the public relay's has 3.2M inactive rows. A list therefore counts as covering its relay only once it has shown an inactive row. Otherwise each listed
account is marked as cleared, and the rest are asked after. After a gap, each shard asks such a relay about all its loaded repos. At 200 a second that
takes 56 hours for 40M (arithmetic). So it [skips those that have been listed since](bugs/takedowns-of-a-mute-relay.md).

Seconds to load 20,000 repos of up to 20 records from 10 hosts, measured with the node and the simulator sharing three cores of a busy machine, three alternating runs each.
Such small repos are the worst case.

| | Seconds | Questions to the relay |
|---|---|---|
| Neither reading nor asking | 7.9 to 8.3 | 0 |
| The list shows inactive accounts | 7.5 to 8.1 | 91 to 138 |
| It shows only active ones, and has them all | 7.3 to 7.7 | 8 to 13 |
| There is no list | 9.5 to 12.8 | 20,000 |

Two things went wrong on the way. The reading began before the stream had a cursor, so a takedown between the two was in neither; it now waits for every shard's place.
And the relay's rows made repos known before a seed could offer them, which sent them to their hosts; they now wait two seconds when there is a seed.

## Bans

A ban is checked around every step of a repo, since there are many ways onto a host: a listing, a move, a first commit from another relay, `track`. Nothing records which
accounts a ban hid. When it ends the host is listed again, its rows dispute the status, and the usual check shows them.

The reference relay also bans a host by itself, when the host answers its cursor with `FutureCursor`. So a ban is not always a judgement, and `--ignore-bans`
exists. It is off because the other bans are for abuse. There is no such switch for takedowns.

## Two purges that the independent check still got

Both had the host's own word behind them, so the table allowed them.

- An account migrated, with `#identity`. The documents were 8 s stale and the export 20 s late, and the old host answered `RepoNotFound`. The lookup before the purge
  found the old host unchanged, and 20 of 20 accounts were purged and then loaded again. Commits already waited out that doubt; purges now do too.
- `getRepo` alone answered `RepoNotFound` for 40 s, while `getRepoStatus` said active. 20 of 20 were purged, and the rule of two refusals then kept them away for six hours.
  A missing export of a loaded account now costs one more request, for its status, and is a failed fetch unless that agrees.
