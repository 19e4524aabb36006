# Two forms of the rate-limit headers were misread

**Found by** the independent test of the core, with mocks. No real host is known to send them.

**How it showed.** With `RateLimit-Reset` in Unix milliseconds and no policy, a host got 101 requests and then none. With the policies `150;w=1, 200;w=10` and a limit of 200, 10% were refused in every window.

**Cause.** The distant reset was cut to 24 hours, which became the window. The limit was paired with the first policy's window.

**Fix.** A reset from 10^12 up is in milliseconds, and the window is that of the policy whose quota is the stated limit. It costs nothing.

**Test.** Two more rows in `budget.TestParseHeaders`.
