# A refused import had already erased accounts (admin-7)

**Found by** an independent, model-run test of the operator's tools. A list with a dated erasure, and an undated line that had been lifted, was refused after the erasure.

**Cause.** The node judges each request, and a list can take several. Sending the undated lines first would not do, since over 10,000 of them take several too.

**Fix.** The command judges such a list against the mirror's orders before it sends any (`checkUnplaced`). An order that is lifted during the import can still stop it midway.

**Test.** `TestARefusedListChangesNothing`.
