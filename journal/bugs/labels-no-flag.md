# Stored labels vanished with the flag (reads-16)

**Found by** an independent, model-run test of reads. `/v1/labels` gave 501.

**Cause.** It had the check of `queryLabels`.

**Fix.** The check is gone.

**Tests.** `TestStoredLabelsOutlastTheFlag`.
