# Search heeded case in Greek words that end in sigma (reads-13)

**Found by** an independent, model-run test of reads. `καιρος` missed `ΚΑΙΡΟΣ`.

**Cause.** Lowering a capital never gives the final form.

**Fix.** A search reads both spellings' lists as one. Folding in the index would have cost every mirror a rebuild. Cursors from before go on in their one list.

**Tests.** `TestSearchIgnoresTheCaseOfAFinalSigma`.
