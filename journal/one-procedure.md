# One procedure for unstated limits lost to a learner for each kind

## The problem

A host's budget had over 120 fields. Beside the ledger for stated limits it had five learners: an overstated limit, a hidden count in front of two stated ones,
guessed window lengths, and two for limiters that refuse with 503. Each came from one imagined server. A design review proposed plain rules in their place:
obey headers, halve on refusal, climb slowly, allow an override.

## What was built

Plain halving was not built. By arithmetic a sawtooth between half and all of a limit uses 75% of it, and the allowance is what bounds a first load.
The design in `e5ef869` measures instead:

1. Double the rate until a request is refused.
2. Send one request at a time, ever more rarely, until one is served.
3. Go on 2% under the *peak*: the highest mean rate that was served over any span which ends at the last refusal. On thin evidence, only halve.
4. Hold that rate, then raise it ever faster. Each time that the same limit is met, hold for longer.

The peak is the part worth remembering. The host's window is one of the spans, so the peak is at least the limit, whatever the window's length and however ragged the demand.
After even demand it is exact. One estimator thus covered bare, overstated and hidden limits, windows and token buckets. A 503 counted as a refusal once most recent replies were such.

`502574f` removed it.

## The numbers

`go test ./internal/hosts/budget -run xx -bench Modelled -benchtime 3x` drives a budget with endless demand on a made-up clock.
Each cell is the allowance used and the requests refused, in percent, over three seeds. The learners were measured at `b81eb34`.

| Host | Learners: 3 minutes | First hour | Second hour | One procedure: 3 minutes | First hour | Second hour |
|---|---|---|---|---|---|---|
| overstated/50-in-1s | 98.5; 0.19 | 98.4; 0.10 | 98.4; 0.10 | 97.2; 0.37 | 97.3; 0.09 | 97.4; 0.07 |
| overstated/500-in-10s | 99.6; 0.25 | 99.3; 0.08 | 99.2; 0.07 | 97.3; 0.40 | 97.6; 0.08 | 97.8; 0.04 |
| overstated/3000-in-5m | 166.7; 0.25 | 100.0; 0.04 | 100.0; 0.02 | 166.7; 0.53 | 97.8; 0.07 | 97.5; 0.01 |
| hidden/10s | 91.8; 0.86 | 97.2; 0.19 | 97.4; 0.16 | 97.1; 1.39 | 97.7; 0.20 | 97.9; 0.07 |
| hidden/5m0s | 166.7; 0.50 | 98.8; 0.06 | 98.8; 0.04 | 166.7; 0.70 | 98.1; 0.08 | 98.4; 0.01 |
| retry-after/50-in-1s | 92.0; 0.16 | 96.0; 0.03 | 96.1; 0.02 | 94.1; 0.17 | 95.8; 0.05 | 96.0; 0.04 |
| retry-after/300-in-30s | 98.4; 1.79 | 98.5; 0.21 | 98.3; 0.15 | 99.3; 2.37 | 98.6; 0.17 | 98.9; 0.03 |
| 429/50-in-1s | 96.4; 0.14 | 97.1; 0.04 | 97.1; 0.03 | 96.6; 0.20 | 97.2; 0.08 | 97.3; 0.07 |
| 429/350-in-7s | 96.6; 0.31 | 98.6; 0.08 | 98.8; 0.07 | 96.8; 0.41 | 98.3; 0.13 | 98.3; 0.11 |
| 429/500-in-10s | 98.8; 0.36 | 98.8; 0.14 | 98.9; 0.13 | 97.2; 0.48 | 97.6; 0.11 | 98.0; 0.07 |
| 429/20-in-10s | 96.8; 4.21 | 98.0; 0.37 | 98.2; 0.16 | 95.0; 8.88 | 97.6; 0.62 | 98.5; 0.14 |
| 429/30-in-1m | 101.1; 21.78 | 99.4; 1.56 | 99.1; 0.17 | 100.7; 32.00 | 98.4; 2.80 | 98.4; 0.21 |
| 429/3000-in-5m | 166.7; 3.52 | 99.1; 0.32 | 99.0; 0.01 | 166.7; 3.95 | 97.8; 0.37 | 97.8; 0.02 |
| 429/sliding-200-in-10s | 98.4; 0.44 | 98.5; 0.10 | 98.5; 0.08 | 98.6; 0.72 | 98.3; 0.26 | 98.1; 0.27 |
| 429/sliding-60-in-1m | 75.0; 14.38 | 92.2; 0.90 | 98.3; 0.15 | 100.0; 19.88 | 97.3; 1.47 | 98.0; 0.19 |
| 429/bucket-50-a-second | 100.5; 0.22 | 100.0; 0.08 | 100.0; 0.08 | 100.8; 0.30 | 100.0; 0.16 | 100.0; 0.14 |
| 429/bucket-1-a-second | 89.3; 4.55 | 94.8; 0.43 | 95.1; 0.24 | 91.1; 10.38 | 92.1; 0.75 | 92.2; 0.18 |
| 503/50-in-1s | 94.7; 2.25 | 96.9; 0.16 | 97.2; 0.04 | 95.9; 0.56 | 97.2; 0.10 | 97.3; 0.07 |
| 503/350-in-7s | 93.3; 0.34 | 91.8; 0.02 | 91.7; 0.00 | 95.9; 0.81 | 97.5; 0.11 | 97.1; 0.04 |
| 503/500-in-10s | 91.8; 0.98 | 98.3; 0.16 | 98.5; 0.10 | 96.2; 1.06 | 96.8; 0.19 | 97.6; 0.04 |
| 503/20-in-10s | 100.0; 3.66 | 98.6; 0.28 | 98.9; 0.07 | 76.7; 17.12 | 97.2; 0.97 | 98.7; 0.18 |
| 503/30-in-1m | 100.0; 14.56 | 100.0; 0.95 | 100.0; 0.06 | 101.1; 21.10 | 98.9; 3.42 | 98.2; 0.21 |
| 503/3000-in-5m | 166.7; 5.20 | 99.1; 1.45 | 98.8; 1.04 | 166.7; 5.24 | 96.0; 1.46 | 98.1; 0.07 |
| 503/sliding-200-in-10s | 95.5; 4.04 | 98.4; 0.31 | 98.5; 0.10 | 96.7; 1.42 | 98.4; 0.29 | 98.5; 0.25 |
| 503/sliding-60-in-1m | 100.0; 31.65 | 97.4; 4.22 | 98.9; 0.35 | 99.4; 12.82 | 97.9; 1.13 | 98.6; 0.20 |
| 503/bucket-50-a-second | 100.7; 0.75 | 100.0; 0.12 | 100.0; 0.08 | 100.7; 0.53 | 100.0; 0.18 | 100.0; 0.17 |
| 503/bucket-1-a-second | 84.8; 23.67 | 95.0; 2.07 | 94.9; 0.48 | 90.2; 15.16 | 91.6; 1.05 | 91.8; 0.19 |

In the second hour the two are alike, and the one procedure has the better worst case. It loses on the way there:

- It missed nine of the budget's tests, which want 95% used and under 0.5% refused. Most misses were narrow, but slow limiters that refuse with 503 had 2 to 4% refused in the first hour.
- With one overstated limit of two, both routes share the one pace. They used 53% and 90% of the two allowances, where the learners use over 95%.
- `stampede/no-headers` used 94.7% of the big host, where 95% is the limit (one run, on 11 shared cores).
- The package shrank only from 2,068 lines to 1,749. Most of it is the ledger and the accounting of requests under way, which stated limits need.

`e5ef869` eased those tests to pass, on the review's proposal to withdraw the 0.5%. That proposal was not adopted, and the tests are as they were.

## Wrong guesses

I expected four rules to stay four. Each modelled host added a clause:

| First form | What went wrong | Clause |
|---|---|---|
| One thin measurement may halve a known limit | A pause echoes one window later in a sliding window: 64% used | The rate that last stood for a whole hold is a floor after a lone refusal |
| Always take the upper bound | A token bucket took six refusals to converge. That used up the trust in 503s, and 7% were refused | A refusal during a hold measures to the middle of the pause |
| Hold longer whenever the same rate is met | Every illness ends at the lowest rate, so a host that had recovered stayed at 0.1 requests/s | No growth near that rate |

The hard part is not measuring a limit. It is that a host which is unwell and a limiter which refuses with 503 send the same replies.

## What was kept

- **Each method goes down by itself.** Exports, listings and other calls each count their own failures, and a host's outage holds for a method only once that has failed too.
  This replaced the probes for an invented account ([bugs/questions-ahead-of-repairs.md](bugs/questions-ahead-of-repairs.md)), and leaves alone a host that serves only its listing.
- **`--host-limit`.**
- **One repo's own limit.** ezpds refuses a repeated export with `RateLimit-Limit: 1` and an hour's `Retry-After`. The ledger adopted that, and no other repo loaded in ten minutes.
  A long wait now counts as the request's own if no success has stated its limit, if it exceeds 330 s, or if that request has waited before. Eight different requests running pause the host.
  I first let such a refusal shut the host briefly, as a bare one does. Three retries of the one repo then taught a pace of one request a second.

## Not mended

One limit behind fifty addresses still refuses about 217 of 556 requests in the first minute. Each address's first request leaves before any reply can link it to the others.
Joining names by certificate or by equal headers would cut the rest. But Bluesky's hosts may share both, and another program behind our address would then put all ninety on one budget.
