# A relay's takedown ended without its later word

**Found by** an independent, model-run test of the sync core (K112, streams-7).

**How it showed.** One 502 from the relay, or an answer that was a second behind its stream, showed the account for good.

**Cause.** A takedown that the host shared counted as the relay's echo, which silence could lift. And the answer to the check that the event prompted counted as later than the event.

**Fix.** There is one kind of takedown. `State.TakenDownAt` dates it, and for five minutes only an event lifts it; the relay is then asked again. Before version 6 only the check that the event prompts is doubted.

**Tests.** `virtual.TestNoTakedownOrLivingAccountIsLost`. The exhaustive test of words no longer lets a relay answer for a takedown that stands. The story "a host lifts its takedown, and a relay that passed it on is dead" demanded the bug, since it cannot be told from K112. It now demands the opposite until that relay is dropped.

**Cost.** While a relay is down, an account that its host has restored stays hidden.
