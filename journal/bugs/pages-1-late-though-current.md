# A late relay made a current mirror call itself behind

Found by an independent, model-run test of the pages (pages-1).

- **How it showed:** With the relay 20 s late and the hosts' own streams open, the status gave a critical `StreamLate`, "behind" and "not live", while commits took 15 ms.
- **Cause:** The stream's delay was the least of the relays' delays. Hosts' streams were no part of it.
- **Fix:** `staleness.Cover` asks of each late commit from a relay whether its repo has it already, from a host's stream that is on time. If that holds for 99% of them over 10 to 20 s, the delay is that of the hosts' streams, and the alert is `RelayLate`.
- **Tests:** `virtual.TestCoveredRelaySeeds`. `virtual.TestPartlyCoveredRelaySeeds` and `staleness.TestWhatCoversALateRelay` keep the alert for commits that are late.
- **Cost:** Three readings of the clock for each commit, and a lock for a late or repeated one. Not measured.

Three simpler rules were rejected on paper, since each hides real lateness:

| Rule | It is wrong when |
|---|---|
| Count hosts' streams as one more relay | Only one host has a stream. |
| Take a high quantile of the age of applied commits | A relay is throttled: the less it brings, the smaller its share. |
| Ask only whether the relay's commit was held | A relay replays old frames, and nothing brings new ones. |
