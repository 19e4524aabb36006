# A store that lists in another order cannot restore

Found by an independent, model-run test of outside services.

- **How it showed:** `restore` called whole backups damaged, or took an older one.
- **Cause:** `Bucket.List` promised an order that nothing made.
- **Fix:** It promises none, `bucket.Keys` sorts, and the two other readers need no order. The newest backup is also asked for by name. The tests' store now lists by a hash.
- **Test:** `bucket.TestAListingIsSortedOrRefused`, and every story with a bucket.
