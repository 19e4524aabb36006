# A host that was given as a relay hid the accounts that had left it (K211)

**Found by** the list of known bugs, from an independent, model-run test of sync.

**How it showed.** Without `--relay-is-host`, a source's takedown of the copy that an account had left there hid the account for good.

**Cause.** The [earlier detector](a-relay-passed-for-a-host.md) judged a source by what it lacked and by its accounts, which anybody can arrange. It was removed, and nothing took its place.

**Fix.** A source that some DID names, or has named, is asked `describeServer`. If it answers as a host and lists no other hosts, it has no say over the accounts that have left it.
That is the source's own word, so no account can escape a relay by it. Each node asks for itself, at most hourly, and nothing is stored. Until the answer the source counts as a relay, and [its takedowns then end](dropped-relays-takedowns-linger.md).

**Tests.** The first five stories of `virtual.TestNoWaitOutlastsItsReason`.

**Still open.** A host without that method looks just like a relay that an account has once named, and needs the flag (`TestOpenBugsOfSync`).

**Later.** A source without `describeServer` is now a host if it lists no other hosts, and the first, middle and last active accounts of its first page both name it and are exported by it, with no redirect.
The story is "it never describes itself". Other ways:

| Way | Why not |
|---|---|
| Refuse to follow a source that shows no kind, until the operator names it | A relay that only streams shows none, is given as `--relay` by the manual, and would stop at the upgrade. |
| No say over leavers unless it lists other hosts | Any account could escape such a relay's takedown by naming it once. Four stories test that. |
| A relay is what carries commits of accounts that live elsewhere | A host does so too, in the moments before a move shows. |

**What remains.** This is still an inference, though one that accounts alone cannot arrange. A relay passes for a host if it has no `listHosts`, keeps an archive, and those three accounts all name it. With fewer than three allowed, the story of a relay with only one account failed.
A host with neither `describeServer` nor three active accounts still needs the flag, unless it had shown its kind before.

**Later still.** Three accounts could arrange that, by being the first, middle and last in an archiving relay's list. The inference now rests on what accounts cannot arrange:
a source that lists one active account whose log has never named it is a relay. Anybody can join a relay's list, but nobody can take the others off it.
32 accounts are drawn at random from each of the first four pages, and again every ten minutes, since a new relay's list changes. A host's leavers have named it once, so they count for neither.
The story is "a relay keeps an archive and lists no hosts, ...", and it failed before.

Asking for `describeRepo`, which only hosts serve, was not built: the hosts that lack `describeServer` are those that serve only the sync methods.

What remains is a source that does all that a host does: every account that was drawn lives there or has done so, and it gives their exports.
