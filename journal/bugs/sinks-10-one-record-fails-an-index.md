# One record that an index refuses stops the PostgreSQL sink

Found by an independent, model-run test of the connectors.

- **How it showed:** SQLSTATE 54000 at every start.
- **Cause:** The error was final.
- **Fix:** The rows are halved until the record is found, and it is kept in `exact_json` with a null `record`. The same holds for a failed cast.
- **Test:** `postgres.TestARecordThatAnIndexRefusesIsKeptAsText`.
