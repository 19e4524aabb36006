# Each name of one server had a budget of its own

**Found by** a review of the known limits, and reproduced by the independent test of them.

**How it showed.** A server stated 10 requests a second, with one count for all its names. Under two names, 10% to 20% of the mirror's requests were refused.
Anybody can name a victim's server many times over, since a PDS has a certificate for all its subdomains.

**Cause.** Budgets were kept by name.

**Fix.** A host's budget now notices when the host's count holds more than it has allowed (`budget/sharing.go`). Such a name needs a second permit, from a
budget named after the address and the certificate that its last request met (`hosts/server.go`). That budget has an owner like any other, so it holds for the whole cluster.

| Other ways | Why not |
|---|---|
| One budget for each address | Unrelated hosts share a proxy's address. They would share one allowance, and any of them could pause the rest with a `Retry-After`. |
| The same, with the certificate | Hosting platforms have one certificate for all their customers. |
| The same, from the first refusal | A stranger can refuse as he likes. A victim's count is something that he cannot forge. |

**What the mirror cannot know.** One count behind several *addresses* looks exactly like several servers, on each of which another program spends
the allowance of the mirror's own address. Joining those would put the whole network on one budget as soon as the operator runs a second program.
So each such name follows the count in its own replies, and pauses ever longer, up to a minute, when it meets a window that the others have spent.
On the real program, fifty addresses had 219 of 550 requests refused in the first minute, down from 5,007 of 5,550. In the budget's model the second minute has under 100 refusals. And no name is known to have company
before its first reply: fifty new names send fifty first requests. A server that states no limit has no count to show company by; each name then learns its own pace from refusals.

**A second attempt, not kept.** In the model, fifty addresses go on having 10% of their requests refused, ten have 2%, and two or three have 0.5% or less.

| Tried, with fifty addresses | Refused in the first minute | Later | Why not |
|---|---|---|---|
| Nothing | 278 | 10% | |
| A first pause of 16 s, or of 60 s | 154, or 114 | 10% | It cures nothing, and one refusal stops a host's repairs for that long. |
| After a refusal, one request at a time, and a pause as soon as the count is half spent | 163 | 0.9% | A host whose count another program half spends would get about one request a minute, and miss the ten minutes with room to spare. Three addresses were used to 61%. |

No rule can prevent the first refusals, of which the test allows five. Before their first replies, fifty addresses of one server look like fifty servers, and the limit may be as low as one request in five minutes.
To be safe the mirror would have to meet new hosts one at a time and that far apart, which is ten days for 3,000. So the first refusals have no fix.
The lasting 10% is not shown to have none. A request to one address lowers the count at the others, which experiments could reveal. That was not built, and each simpler way harmed other hosts.

**The test failed once by chance,** with four refusals for two. In virtual time it failed when the names began about 0.3 s before a window's end, 30 ms away.
Requests that were under way at a window's first reply counted as possibly in that window, even after their own replies had named the one before. That hid the other name's requests for a whole window.
They no longer count. At that distance three requests can still be under way when the first window runs out, so there the test demands that only one window refuses any.

**Cost.** A request under such a name waits for two more exchanges with owners, about 20 ms. If another program shares the mirror's address, hosts on
one platform that it also reads share one allowance.

**Test.** `TestTwoNamesOfOneServerShareItsLimit`, and `budget/sharing_test.go`.

**A third attempt, kept.** The earlier ones waited for a refusal, or kept a fixed half of the count back. But the count warns before it refuses. A name that others have caused a refusal now leaves a margin of the count
alone, once for each request under way. A reply from inside the margin lengthens its pause fourfold, and one from outside halves it. Each refusal makes the margin four times as large, up to half the count.
In the model, over twenty minutes after the first three (or the first two windows), one seed:

| Count | Beside | Before: used, refused | Half the count, at most 64 | Twice its root | A margin that grows (kept) |
|---|---|---|---|---|---|
| 10 a second | 49 addresses | 95%, 10.1% | 72%, 0.25% | the same | 73%, 0.24% |
| 10 a second | 1 address | 97%, 0.35% | 53%, 0 | the same | 80%, 0.01% |
| 100 in 10 s | 49 addresses | 98%, 8.9% | 71%, 0 | 99%, **4.2%** | 83%, 0 |
| 3,000 in 5 minutes | 49 addresses | 99%, 1.6% | 100%, 0 | 100%, 0 | 100%, 0 |
| 10 a second | A program that takes 5 | **0.38** a second | 0.83 | 0.83 | 5.1 |
| 10 a second | A program that takes 2 | 7.9 a second | 3.4 | 3.4 | 6.5 |

The fifth row was a surprise: the old pause, which fell only after 200 successes, already did the harm for which the second attempt had been dropped.
A program that asks for more than the whole of a one-second count still leaves the mirror three requests a minute, of which a tenth are refused.
The old test counted the first minute, and lives on as `TestFiftyAddressesOfOneServerAreNotRefusedAtFirst`.
