# Outside assumptions

The code had met only our simulator and the reference PDS. A model that had written none of it read it against the
protocol notes, and against the source of other real servers: the hosts cocoon, millipds, cirrus and arroba (Bridgy Fed),
indigo's relay, and the PLC directory. None of them was run. The other hosts taught the most, since the simulator copies the
reference PDS. `oddNet` in `internal/engine/quirks_test.go` is the small stand-in that plays their replies.

## Faults

Each has a test. Those of the first table were seen to fail before the fix.

| Fault | Where the idea came from | Fix |
|---|---|---|
| A relay's takedown was dropped for an unknown repo, and overwritten by the next listing for one not yet loaded. So during the week of backfill, such accounts were loaded and served. | Reading | It is stored, and a listing only prompts a check. |
| Deactivating and returning lifted a relay's takedown. | "Keep relay, PDS and local status apart" | `Upstream` lasts until the relay lifts it, or the host reports a takedown of its own. |
| While a status check kept failing, a listing could not hide the account. | Reading | It hides. |
| On a host without `getRepoStatus`, a hidden account never came back. | Reading; the lexicon is younger than some hosts | `getLatestCommit` stands in. |
| With no revision in `getRepoStatus`, polling never found a lost commit. | arroba | The same. |
| A host without `listRepos` was never compared at all. | Reading | Up to 1,000 repos, the failed pass is ended, so each is asked after. |
| One page that always fails ended all sweeps of its host: the listing resumed there for ever. So did an expired cursor, unless it got a 400. | Reading | After four stalls, if the first page is served and this one is not, it starts again. |
| `"repos": null` was an error, so an emptied host looked unreachable. | cocoon | It is an empty list. |
| A host that refuses `since` never had a repo of over 500 records repaired. | arroba refuses it in `listBlobs`; the notes say only that some ignore it | It is asked for the whole. |
| A chosen `did:web` never expired: only listings did that. | Reading | A poll does too. |
| A handle whose `/.well-known` redirects was reported as invalid. | Other resolvers follow | So do we, through the guard. |
| A 4 MB page of `0,0,0` allocated 1.09 GB. | Reading | Only sound rows take memory. A real page takes 1.8 ms, as before. |
| gjson's validator recurses without bound. | Its source | Texts over 8 KB go to `encoding/json`. |
| A host that stalled as its window opened was refused at the next. | `small/chaos` under load: 17 refusals | See [host-budgets](host-budgets.md). |
| `/v1/hosts?host=NAME` missed a host on plain HTTP. | Two functions added a scheme | One does. |

These added a bound where there was none, so their tests have no earlier form to fail on:

| Unbounded | Bound |
|---|---|
| An export with a bad signature or tree was downloaded whole every four minutes for ever. An idle migrated account is such a one. | It backs off to six hours. A new revision or identity ends the wait. A garbled download, and a `did:web`'s bad signature, keep the four minutes. |
| Consumers, each of which multiplies the writes | 64 |
| The temporary files and indexes of all downloads together | 1 GiB of the disk stays free; indexes share a budget |

## Wrong guesses

- Empty, non-CBOR and 1 MiB records looked likely to cut a `listRecords` page short. They are served as signed; the test stays.
- A dropped consumer's cursor looked valid for a new one of the same name. `LogFloor` rules that out.
- The directory's export, the PostgreSQL sink, the feed's merge and Tap's queue were read and showed no mismatch.
- All 12 fuzz targets, and a new one for listings, ran a minute each on two shared cores and found nothing.

Every row of "Seen in the wild" has its line in `docs/internals/field-faults.md`, and each simulator fault named there is in a scenario, which fails if
it does not fire. The row on a growing queue has only a benchmark. The tests were matched to the rows by name and by reading some, not by planting bugs.

The limits on frames, blocks, records, ops, tree width, listing length, request bodies and consumers are tested at their exact
edges. That on export size is tested at a lowered value. Those of 24 million blocks, 32 layers and 300,000 hosts are not
tested; a key of layer 32 would take 2^64 hashes to find.

## Left open

- cocoon answers a 500, and millipds a bare 404, for a deleted account. If its `#account` event was lost it stays served, and
  otherwise it is hidden but never purged. Hiding on "not listed, and an unclear answer" was weighed. But some versions of
  cocoon list only 500 accounts, and then one 500 would hide a living one.
- A relay's own takedowns from before the first start are unknown. Learning them takes a request to the relay for each account.
- Hosts are never forgotten, and any DID can name one. Someone who registers 600,000 names keeps later hosts from being listed.
- Many names for one address each get a budget of their own.
- A stranger who keeps large downloads trickling can hold the index budget, and so delay other repos of over 100,000 blocks.
- One invalid path refuses a whole repo.
