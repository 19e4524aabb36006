# Over HTTP/1.0 a cut export ended cleanly

**Found by** the independent test of the outlets: status 200, and an orderly end after 154 KB of 20 MB. Proxies often speak HTTP/1.0.

**Cause.** Without chunks, closing the connection is how an answer ends, and that is also how a handler aborted.

**Fix.** For such a client, an export or a backup sets the socket's linger to zero before its first byte, and back once its last is flushed. Any close in between is a reset, also the kernel's after `kill -9`, which a reset on the error path would miss.

**Cost.** None.

**Test.** `TestADownloadThatAnErasureEndsNeverLooksWhole`.
