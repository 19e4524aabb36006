# One account stops the Python example

Found by an independent, model-run test of the connectors.

- **How it showed:** DuckDB refused a batch with 120,000 collections for ever.
- **Cause:** The batch was one JSON object, and those may have 16 MB.
- **Fix:** Each collection has a line.
- **Test:** the finder's script. The example's own test covers only the new form.
