# Where a load's requests go

The target is 1.05 requests to hosts for each repo loaded. Runs gave 1.10 to 1.29, and nobody had counted them by kind. The checker now does (`load_requests_*`).

One run of each on 32 quiet cores, with all the changes below and some to the speed of a load. They were not measured one by one.

| Scenario | Before | After | Exports | First listings | Later listings | Questions | Dead hosts |
|---|---|---|---|---|---|---|---|
| `burst/wide-all-active`, 170 s of load | 1.29 in the whole run | 1.025; 1.022 in the load | 125,312 | 270 | 1,952 | 0 | 0 |
| `scale/hosts`, 32 s | 1.178 | **1.181** | 164,000 | 20,140 | 0 | 0 | 9,527 |
| `scale/customer-rehearsal`, 57 s | 1.096, in a load of 366 s | 1.039 | 898,176 | 20,877 | 0 | 1,115 | 12,577 |

Both gains flatter. The first run ends 80 s after its load, before the questions that were put off fall due. The last owes most to its shorter load:
10,000 small hosts cost about 110 requests a second for as long as the mirror runs (arithmetic).

## What cannot be spared

- **Two pages for each live host.** The reference PDS ends a listing with an empty page, and a short page is not the end. Skipping the second would lose accounts at a host that caps its pages.
- **One request for each host that accepts and hangs.** In `scale/hosts` those two come to 25,000 for 164,000 repos, so its floor is 1.15. At 40M repos they are nothing.
- **One question for each repo in every round,** at a host that lists every account as active. No other reply shows a silent takedown there.
  Trusting a host that has *once* listed an inactive account, or one whose cursors look like the reference's, would be a guess about its software, and was not built.

## What was waste

| Waste | Rule |
|---|---|
| A round asked about repos that had just been downloaded | A download in the last 210 s stands in for the question. The next round comes within 570 s of it. |
| A node counted its own start as a commit, so on a quiet stream it listed every host twice | Only real commits count. |
| A dead domain was tried after 20, 40, 80 and 160 s | After 20, 80 and 300 s. |

The first saves 0.6 questions a repo, once. It does not lower the lasting cost of such hosts.
I first applied it to every host. Two tests then failed or would have, since they want a small host's accounts all asked about within eight minutes of the load.
A host of under 1,000 repos now keeps those eight minutes, as it has at most 600 requests to save.
