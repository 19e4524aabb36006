# Smaller ways in which the pages misled

Found by an independent, model-run test of the pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Adding collections read "100% of the repos checked" at once, with no finish time. | The check is only the first, quick step. | After it, the page gives the repos left, and a time from how fast it has seen that number fall. | `server.TestThePageSaysWhenAddedCollectionsAreFetched` |
| A host's resync showed no count. | Shards said only whether any repo waited. | From cluster version 6 they count, up to 2,000 each. | `server.TestThePageCountsWhatAHostsResyncHasLeft` |
| A resync spoilt the first load's finish time. | A host's owner takes every download for a first load. | A loading host in the reply gets at least the time for its pending repos. The status has the 20 largest. While a resync runs, the load really is slower, and the time says so. | `server.TestAResyncDoesNotShortenTheFirstLoad` |
| A consumer that never acked was a green "loading". | That state hid every sign of lateness. | It is green only after an ack, and `behind` a minute after its last one, or after its first unacked change. | `server.TestThePageWarnsOfAConsumerThatNeverAcks`, `server.TestALoadingConsumerThatDoesNotAckIsBehind` |
| A search for an emoji said "q must hold from 1 to 16 words". | One message served two mistakes. | Each has its own. | `larkfeed.TestPageSaysWhyItCannotSearch` |
| A node that waited for its peers gave raw JSON at `/status/`. | Every refusal was JSON. | A browser that opens a page gets a sentence, and tries again by itself. | `server.TestAStartingNodeTellsABrowserInWords` |
