# A large repo was never stored while a relay was down

**Found by** an independent, model-run test of the sync core (streams-6).

**How it showed.** It stayed `pending` through six downloads.

**Cause.** While a source is down, a key's evidence must be under 20 s old. That was demanded again on publishing, more than 20 s later.

**Fix.** The age is judged as of the export's admission. Anything that speaks against the key meanwhile still stops it.

**Tests.** `resync.TestAnExportLandsHoweverLongItTakesWhileARelayIsDown`.
