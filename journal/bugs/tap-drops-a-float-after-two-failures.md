# Two broken connections cost a Tap client a record's content

**Found by** reading (float-1).

**Cause.** Failures were taken for a parser that throws on floats.

**Fix.** The channel goes by the handshake alone. A webhook has none, and one built on `@atproto/tap` dies of each float, so it is still offered the bytes. That counts only after three rounds in which it took those and failed on the whole event.

**Cost.** Such a webhook fails five times on a float, not three. One that fails at random on half its requests can still lose a content.

**Tests.** `TestAFloatComesWholeHoweverOftenItsEventFails`, `TestAWebhookGetsFloatsUnlessItFailsOnThemAlone`.
