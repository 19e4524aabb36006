# A purged account's entries stay while no lead lasts half a minute (K158)

**Found by** reading.

**How it showed.** A node that restarted every 20 s kept them until the log was trimmed.

**Cause.** Each leader counted the grace from its own start.

**Fix.** From version 6 the header adds up the time led. It holds no date, so a wrong clock cannot end the grace early.

**Test.** `engine.TestAPurgesGraceEndsAlthoughNoLeadLastsThatLong`.
