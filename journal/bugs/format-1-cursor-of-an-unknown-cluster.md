# A cursor of the first release can get `InvalidCursor` after several restores (open)

**Found by** the list of known bugs (K183). It is what [an earlier fix](format-1-cursor-after-a-restore.md) left.

Such a cursor names its cluster only through a CRC-32. Where a released program made a restore of the chain, that cluster's mark can be gone from all data.
The CRC can be run backwards, but that gives some mark for any bytes, and there is nothing to compare it with. So the mirror sees the same for its ancestor's cursor as for a stranger's or a damaged one.

Answering `Restored` to all three was [tried](format-1-cursor-after-a-restore.md): a sink that is pointed at the wrong mirror then empties its tables.
The refusal loses nothing. Even if the cursor were known, the consumer would have to start again. So an order that vouches for it would only stand in for `consumers drop`.

No test is expected to fail, since any that demanded another answer would contradict the one for a stranger's cursor.
