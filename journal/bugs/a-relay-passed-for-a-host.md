# A relay that lacks `listHosts` and serves exports passed for a host

**Found by** the independent test of the identity fixes. This round's fix for former hosts had caused it.

**How it showed.** An account named the relay as its host for a moment. The relay's takedown of it was then ignored, as a former host's.

**Cause.** Both signs of a host were things that a relay may also do, or fail to do.

**Fix.** A source must also show that its accounts live there (`hosts/kind.go`). Nine active accounts of its listing are looked up, and more must name it than have never named it.
Accounts that have left count for neither, so a host that winds down stays a host. The sample is repeated hourly, since a new relay's first account may be the one that names it.

| Other ways | Why not |
|---|---|
| One foreign account makes it a relay | Any user could give a host a say over everybody who has left it. |
| Judge by the one account's history | A relay's takedown, followed by a move there and back, looks just like a host's takedown followed by a move away. |
| Only the operator's word counts | Hosts that are followed with a plain `--relay` would hide the accounts that leave them. |

**Where the mirror cannot know.** The second release kept no record of a source's kind. If a source has closed before the upgrade, and its takedown stands, two cases look the same:
a former host that is gone, and a relay behind a broken proxy that the account once named. Serving the account is wrong in the second, so it stays hidden. So it does if a host has no listing.
The operator can say which it is, with `--relay-is-host`, or stop following the source.

In the other direction, a relay without `listHosts` that serves exports, and most of whose listed accounts name it as their host, does all that a host does, and counts as one.

**Cost.** One page and up to 18 lookups an hour for each source without `listHosts`. A host without `listRepos` now needs the flag.

**Tests.** `virtual.TestNoAccountEscapesARelayThatListsNoHostsAndServesExports`. In `virtual.TestStories`: "a relay that lists no hosts has at first only an account ...", "all have left a host ...",
and the two that begin "a source that never showed what it is".

**Later.** The detector is gone. A relay could still pass its three tests, and a closed host could not. The operator now says which sources are hosts, and `listHosts` only prompts a warning.
