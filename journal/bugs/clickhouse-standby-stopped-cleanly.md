# The ClickHouse sink ended cleanly beside a half-published batch (feeds-2)

**Found by** an independent, model-run test of the connectors. After an unclean stop, the sink was started, and stopped 5 s later with status 0. A view that was then filled counted 211 likes for 111.

**Cause.** `Sink.Run` judged by its own memory, and had not taken over yet.

**Fix.** A sink that did not make the last commit reads it as it stops. A batch there is an error, unless its writer commits again within 6 s. So is a database that does not answer.

**Cost.** A standby can take that long to stop.

**Test.** `TestSessionsOnClickHouse/nor_is_a_stop_before_it_is_taken_up`.
