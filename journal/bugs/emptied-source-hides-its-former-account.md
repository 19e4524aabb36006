# A source with no active account hid one that had left it

**Found by** the independent test of the latest fixes to hosts. The rule that a source must prove to be a host caused it.

**How it showed.** A PDS is a `--relay`, and its only account moved away before the mirror began. A takedown of the old copy hid the account.

**Cause.** The proof was a sample of the source's active accounts, and there was none. So it counted as a relay.

**Fix** (`hosts/kind.go`). If no active account of the sample lives there or is foreign to it, nine inactive ones are looked up too. The source is a host if more of those have named it, now or before, than never have. A relay's inactive accounts are foreign to it, so it keeps its say.

**Its test found** that a `did:web` never counted as having left, since it has no log. An inactive one now does (`hosts.TestAnInactiveDIDWebThatLivesElsewhereMayHaveLeft`).

**Where the mirror cannot know.** A host whose listing is empty, or has only former accounts and calls them active, looks like a relay that lists only active accounts (`TestARelayWhoseOnlyAccountOnceNamedItKeepsItsSay`). It still needs `--relay-is-host`.

**Cost.** A relay without `listHosts` that serves exports passes for a host if it lists no active account, and its inactive ones have mostly named it once. They then escape its takedowns. That is just how an emptied host looks.
Up to 18 more lookups for each sample of such a source.

**Tests.** `virtual.TestASourceWithNoActiveAccountHasNoSayOverOneThatLeftIt` and `TestARelayWithNoActiveAccountKeepsItsSay`.
