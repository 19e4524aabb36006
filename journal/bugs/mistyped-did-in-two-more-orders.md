# Two orders still took a mistyped DID

**Found by** reading [the fix for the other orders](own-list-of-exclusions-refused.md). `POST /v1/exclusions` and Tap's `/repos/remove` answered success, and the account that was meant stayed.

**Cause.** The check was in three routes of the server.

**Fix.** `Node.RefusingTypos` has it for all five.

**Cost.** A list from an earlier release that holds a mistyped DID is refused by another mirror, as `exclusions import` did already.

**Test.** `cli.TestAMistypedDIDIsRefusedAndOneThatGotInCanBeRemoved`.
