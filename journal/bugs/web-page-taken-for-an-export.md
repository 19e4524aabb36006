# A web page with status 200 showed an account that its host refuses

**Found by** the independent test of the fixes of identities. The fix for exports that are given again caused it.

**How it showed.** An account was hidden because `getRepo` called it taken down. The host's proxy then answered with a maintenance page, and the account was served at its next check.

**Cause.** The request for an export's header took any 200 for "active", even with no header. That fix began to send it for refused accounts.

**Fix** (`internal/hosts/account.go`). A reply with no CAR header is a failure, for every caller.

**Cost.** On a host with no status methods and garbled exports, a hidden account stays hidden.

**Its test found** that an account never returned at such a host whose empty difference has no root, or no bytes. A reply to `since` that has no header is now followed by a request without it.

**Tests.** The stories "a host refuses an export for long" and "an account returns at a host without status methods ..." in `internal/virtual`.
