# One account counted as fifty followers

Larkfeed added one to a counter for each follow record, and an account may write any number of them.

**Fix.** Each repo has a private key for each account that it follows, with the number of its records, and the counter moves only to and from 0. A first load gathers them in memory and reads nothing.
The key is the whole DID. With a hash, an account could follow a colliding name first and unfollow the real one last, and so take a follower from a stranger.

**Cost,** by arithmetic: one more row of about 25 bytes for 6% of the records, and one read for each live follow. Likes are 72% of the records, so they needed [another design](../one-fan.md).

**Test.** `larkfeed.TestAnAccountIsOneFollowerHoweverOftenItFollows`.
