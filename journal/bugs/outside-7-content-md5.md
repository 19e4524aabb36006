# Nothing expires on a store that wants Content-MD5

Found by an independent, model-run test of outside services.

- **How it showed:** Every delete was refused.
- **Cause:** The SDK sends a CRC in its place.
- **Fix:** With an endpoint of its own, a store gets `Content-MD5` and none of the SDK's sums, also for uploads. One that lacks `DeleteObjects` gets single deletes.
- **Test:** `bucket.TestRequestsHaveNothingThatOnlyAmazonTakes`, `TestAStoreMayDeleteOnlyOneByOne`.
