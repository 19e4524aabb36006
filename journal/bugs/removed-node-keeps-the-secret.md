# A removed machine came back by itself

**Found by** the list of known bugs.

**How it showed.** A node is removed, its data directory is emptied, and it starts with its old settings, as a container without a lasting volume does. It joined under a new id and was given data.

**Cause.** All nodes prove themselves with [one secret](../peer-transport.md#one-secret), and a removal barred only an id.

**Fix.** A removal also bars the node's address. An empty node there waits, and logs why, until the operator runs `cluster resume` with that address.

**Cost.** Bringing a machine back takes that command, and so does a new machine that is given the address. The drill's step `rejoin` now runs it.

**Left.** Whoever has the secret can still join from another address. That is what the secret grants, and nothing tells such a node from a new one. Removals by earlier versions bar no address.

**A second fix.** The test of the first found that the address was barred only when the removal ended. A node that started empty before that was taken for a new disk, and stayed. It is now refused from the command on.
A membership group of two still goes on when it knocks, as that precedes the refusal. The status lists the barred addresses, and a `resume` that comes too late says so.

**Tests.** `cluster.TestARemovedMachineCannotComeBackByItself`, `cluster.TestAMachineThatStartsEmptyDuringItsRemovalStaysOut` and `cli.TestARemovedNodeEndsWithoutAnError`.
