# A sink in a second schema made no `visible_records`

**Found by** the independent test of the outlets. With `search_path=b,public` and another sink in `public`, that name gave the other sink's rows.

**Cause.** The sink looked for the view on the whole search path.

**Fix** (`client/postgres/records.go`). It looks only in the current schema, so an affected database gets the view at the next start.

**Test.** `TestASecondSchemaGetsItsOwnViewWithTheFirstOnItsPath`.
