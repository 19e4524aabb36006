# `erase` seemed done while a followed folder had the account

**Found by** reading the guide (lake-2).

**How it showed.** It printed "Erased", also while `export --follow` was stopped.

**Cause.** It reported only on the nodes.

**Fix.** It now names each consumer and its state, and says how long a folder takes. It does not wait: an acknowledgement says that the purge is stored, and the mirror cannot see when the files have gone.

**Cost.** One request.

**Tests.** `TestEraseNamesTheConsumersThatMayStillHaveTheAccount`.
