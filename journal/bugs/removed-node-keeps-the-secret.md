# A removed machine can come back (open)

**Found by** the list of known bugs.

**How it shows.** A node is removed, its data directory is emptied, and it starts with its old settings. It joins under a new id and is given data.

**Cause.** All nodes prove themselves with [one secret](../peer-transport.md#one-secret), and a removal bars only an id.

**Why it is open.** A fix needs a key for each node and an operator's consent to each join, or a way to change the secret. None was built. An emptied directory is also the documented way to bring a machine back.

**Test.** `cluster.TestARemovedMachineCannotComeBackByItself`, expected to fail.
