# One long download stopped its host's repairs and purges (crawl-2)

**Found by** an independent, model-run test.

**How it showed.** After one export of 12 s, a download of ten minutes kept every other repair on that host waiting.

**Cause.** The window had shrunk to one. It is revised only when a request ends, and none could begin.

**Fix.** A lane that has stood still for 5 s lets in one request that somebody waits for. Each further one waits 5 s more, so a host that is short of bandwidth gets few. If the open requests have no reply yet, they may only be queueing, and the wait is twice the host's longest silence.

Not counting a body once it has flowed for some seconds was thought through, and dropped: at a host short of bandwidth every download is long, so the count would have no bound. It would also miss requests that hang.

**Test.** `permit.TestLongDownloadsKeepNoAwaitedRequestWaiting`, and the case.
