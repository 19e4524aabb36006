# A new sink with several workers stopped for good, once some shards had been recovered

**Found by** an independent, model-run test of the connectors (clients-4), for PostgreSQL and for a followed folder. The ClickHouse sink shares the code.

**Cause.** A recovered shard refuses a worker without a cursor. The sink knew what to do if no worker had one, or if all had. But a worker with only sound shards committed before another was refused.

**Fix.** On that refusal each worker says `empty` for the shards in which it has no place, and nothing is deleted. If a worker with a cursor is refused too, the next try deals with that. This also frees a database that is stuck.
To commit nothing until all workers have connected would not have freed those, and would let one shard without a leader hold up all others.

**Cost.** None.

**Tests.** `TestTheRefusalOfAWorkerWithoutACursorEmptiesNothing`, and `TestANewSinkLoadsAMirrorOfWhichSomeShardsWereRecovered` with the real programs.
