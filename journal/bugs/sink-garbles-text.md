# The sink garbled text under another client encoding

**Found by** the test of public bug reports. In a UTF8 database whose default `client_encoding` was LATIN1, `café` was stored as `cafÃ©`.

**Cause.** The driver sends UTF-8 without saying so, and the sink checked only the server's encoding.

**Fix.** Each session sets `client_encoding`, also for an app's own `Apply`. It costs nothing. Rows that were garbled stay so until the sink starts again from nothing.

**Test.** `TestTextIsTrueWhateverTheDatabasesClientEncoding`.
