# A rolling upgrade dropped the version that the other nodes still read

**Found by** the independent test of the outlets. One node of three got version 2 with version 1 as its `Previous`. Once that was built,
the other two answered every read of the app with `ErrLoading`, and stayed ready.

**Cause.** A shard dropped a `Previous` version 3 s after its successor went live, without a look at the other nodes.

**Fix** (`engine/versions.go`). The leader's node first asks the members for their apps. The version stays while one has only earlier
versions than the live one, or is silent and not yet dead.

**Cost.** Both versions are fed and stored until the upgrade ends. A `Previous` version that is stopped is still dropped at once, since nobody can read it.

**Test.** `TestAPreviousVersionStaysWhileAMemberHasNoOther`.
