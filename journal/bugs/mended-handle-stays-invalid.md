# A handle that its owner had mended stayed `handle.invalid` on Tap's channel

**Found by** an independent, model-run test of public bug reports (outside-6).

**Cause.** A host says that a handle works now by an `#identity` event with the same handle. Only a change of the identity was told.

**Fix.** An event that names the held handle is told too, once for all relays. Telling after every announced lookup was tried first, and sent the old identity while a directory lagged.

**Cost.** Apps and consumers can get an identity change in which nothing differs.

**Tests.** `TestAHandleThatIsAnnouncedAgainIsToldOnce`.
