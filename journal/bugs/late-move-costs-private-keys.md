# A move that shows late costs apps their private keys (K168)

**Found by** reading, and reproduced by an independent, model-run test of the known bugs.

**How it showed.** The old host deleted an account, and the DID named the new one 330 s later. The account was purged and loaded again, and a private key that had counted 5 commits read 0.

**Cause.** No evidence can rule out a later move, yet the purge destroyed what no host can give back.

**Fix.** The purge of a deleted account leaves the private keys under the retired ID, and writes a seal. See [../sealed-keys.md](../sealed-keys.md).

**Test.** `virtual.TestAMoveThatShowsLateCostsNoPrivateKey`.
