# `erase` succeeded for a misspelt `did:web`, and `restore` refused the mirror's own list

**Found by** an independent, model-run test of backups (restore-18), and by reading (K130).

**Cause.** The check of DIDs looked only at a `did:plc`. And a list did not show whether a mirror or a person had written it, so a mistyped DID that an earlier release had stored was refused in both.

**Fix.** A `did:web` must end in a host's name in small letters, unless the mirror has loaded a repo of just that name. A line that has a place needs only the syntax of a DID.

**Test.** `cli.TestAMisspeltWebDIDIsRefused`, `cli.TestAnExportedListIsReadBackWhole`.
