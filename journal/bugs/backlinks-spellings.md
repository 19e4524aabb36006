# Backlinks missed other spellings of a link (outside-9)

**Found by** an independent, model-run test of outside services. `%7E` and `~` counted apart, where Constellation counts them together.

**Cause.** Only the case of the scheme and host was disregarded.

**Fix.** Version 2 of the app hashes the normal form of RFC 3986 (`backlinks/normal.go`). Lists are named by hashes, so a rebuild cannot be avoided. Version 1 answers meanwhile.

**Tests.** `TestSpellingsOfALinkCountTogetherAfterAnUpgrade`.
