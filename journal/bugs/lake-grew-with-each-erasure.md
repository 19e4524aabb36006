# Each small erasure left a copy of its partition

**Found by** an independent, model-run test.

**How it showed.** Twenty erasures of tiny accounts took a folder from 11 MB to 229.

**Cause.** Each was due at once, and each replaced file stays for `--keep`.

**Fix.** While replaced files take more than a quarter of the others' room and 1 MiB, a tombstone that is due waits up to `--keep`, so that all share one rewrite. The same run now ends at 23 MB.

**Cost.** In such a folder an erased account can stay for twice `--keep`. A large folder is seldom that crowded.

**Tests.** `TestErasuresShareARewriteWhileReplacedFilesCrowdTheFolder`.
