# Nothing is saved behind a proxy that rewrites Accept-Encoding

Found by an independent, model-run test of outside services.

- **How it showed:** Every request got `SignatureDoesNotMatch`.
- **Cause:** The SDK signs that header.
- **Fix:** It is set after the signing, for every store.
- **Test:** `bucket.TestRequestsHaveNothingThatOnlyAmazonTakes`.
