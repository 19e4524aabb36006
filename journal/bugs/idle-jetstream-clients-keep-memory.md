# Idle Jetstream clients kept 6 MB each outside the budget

**Found by** the independent test of the outlets. After passing one record of 1 MB of control characters, 400 clients kept 2,361 MB alive and were charged 38 MB.

**Cause.** A session reused one buffer for its messages, which kept the size of the largest, and was charged only during a write.

**Fix.** The buffer lasts for one write. Two siblings went with it. A write was charged whether or not it fitted, and without the compressor's megabyte, so it now asks for room and ends the connection with code 1013 if there is none.
And a page is read before its room is asked for, so a crowd that waited its second for room held pages that nobody counted. Now at most half of the budget waits, and a quarter for strangers; the rest are refused at once.

**Cost.** An allocation for each write. When the budget is full, a live client can be closed, strangers first, and goes on from its cursor.

**Tests.** `TestAnIdleClientKeepsNothingOfALargeEvent`, `TestAStrangerIsNotSentWhatTheBudgetLacksRoomFor`, `TestNobodyWaitsBehindACrowdButStrangersAreNoCrowdToOthers`.
