# Five seconds of a wrong clock destroyed the change log (t-record-8)

**Found by** an independent, model-run test of the core. A leader's clock was four days fast for 5 s, and a cursor that was 10 s old got `CursorLapsed`.

**Cause.** `tendLog` compared positions with the machine's date. Two more faults had the same root: entries that a slow clock had dated expired early, and those that a fast one had dated could not be trimmed by size until their date had come.

**Fix.** `shard/logage.go`. An entry expires only if this leader saw it in the log ten minutes ago by the monotonic clock, and it is too old by the witnessed date both then and now. Trimming by size accepts either that sighting or the date. Holds are judged by the agreed date first.

**Cost.** A new leader trims nothing by age for ten minutes, and none does before a relay or the directory has given the date. Entries that a slow leader wrote can still expire early, by as long as its clock was slow, but never within ten minutes.

**Not chosen.** `Wall.Witnessed` alone fails when the relay shares the machine's clock. Dating positions by `Wall.Agreed` would let one wrong server move them for good (t-record-3).

**Tests.** `TestAFastClockTrimsNothing`, `TestEntriesThatAFastClockHasDatedAreTrimmedBySize`, `TestNoEntryExpiresOnOneReadingOfTheDate`.
