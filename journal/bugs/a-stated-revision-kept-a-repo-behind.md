# A host's stated revision kept a chosen repo behind

**Found by** an independent, model-run test of the sync core (streams-13).

**How it showed.** It read `desynchronized` at every second poll, with 19 downloads.

**Cause.** The head was asked for only once the claim had been believed.

**Fix.** A check that is given a later revision asks for the head at once, which costs two requests.

**Tests.** `virtual.TestABadSourceHarmsNobodyElse`.
