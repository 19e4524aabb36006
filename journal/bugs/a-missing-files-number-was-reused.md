# A missing bulk file's number was given to another (bulk-3)

**Found by** an independent, model-run test of the bulk files.

**How it showed.** A node started without its newest file, which was then put back. Sound repos read as damaged, and `erase` ended early.

**Cause.** Numbers went on from the highest in the directory.

**Fix.** Each start skips a random count of numbers, of up to 16 million in 48 bits. A row with the highest number would be exact, but writing it under a stream's lock can wait for a flush, which needs that lock.

**Test.** `bulk.TestAMissingFilesNumberIsNotGivenAgain`.
