# Larkfeed's page said more than it knew

**Found by** the review of the pages in a browser.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "Every count is exact" over a sixth of the posts, and "live" with the relay silent | "Live" meant only that the node answered. An app had no way to ask for more. | `Engine.Freshness`, behind `/larkfeed/freshness`. The status route would need a password on a public page. | `TestPageSaysWhenItIsLoadingOrNotLive` |
| A hidden author's post under "live", while only searches failed | The view swallowed its error | The error fades the page | `TestPageFadesWhenOnlyItsViewFails` |
| Lists that ended silently at 1,000 and 25 | | They say where they stop | `TestPageSaysWhereItsListsStop`, `TestAnAccountSaysWhetherItHasOlderPosts` |
| "Deleted or hidden" for a post's URI with a slash at its end | It was looked up as typed | The slash is dropped | `TestPageSaysWhereItsListsStop` |

The page counts as loading while more than 1% of the known repos lack their first load, since some always do.

**Cost.** One more request to every shard for each refresh, and one more read for an account.
