# Every repo and host has a next look

Most bugs of convergence had one shape: a repo or a host was left with nothing that would ever look at it again. The invariant is that each known repo and
host always has a look coming within ten minutes, across restarts and changes of scope or relays.

| Way to check it | For | Against |
|---|---|---|
| Read each repo's timers and each host's schedule from the store | It can be done at any moment | A listed repo has no timer, so the check would repeat the mirror's own reasoning about who covers whom |
| Change every repo without a word, and wait | It judges only what users see, and also finds a look that sees nothing | One check a run, and up to ten minutes of virtual time |

`TestLookSeeds` in `internal/virtual` does the second. It draws the whole network or chosen repos, one or two relays, hosts that lack or spoil a method, and then restarts,
changes of scope and of relay, outages, migrations and unlisted accounts. Seeds 1 to 100 pass, and two [planted bugs](virtual-time.md#bugs-put-back) are caught.

It leaves out one change: an account that is deactivated or moves, with no event, on a host whose listing calls every account active. The mirror believes that row, so it
does not notice. Only asking about each account in turn would, at one request for each repo in place of one for a thousand.
