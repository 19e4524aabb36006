# A pooled channel left its bubble

**Found by** CI, on 39da95b2.

**How it showed.** The feed's tests ended with `fatal error: receive on synctest channel from outside bubble`, in 4 of 36 runs.

**Cause.** That commit moved one test into virtual time. It packs 30,000 records, so a packer's zstd encoder made its channel inside the bubble. The packer then went back to its pool, and a test on the real clock took it.
The changed test had been repeated alone, where nobody else takes from the pool. **Repeat the whole package.** The product is not affected.

**Fix.** `testenv.Bubble` gives such a test a process of its own, as the cluster's tests already had.

**Test.** The feed's package, repeated whole.
