# A late ack cut a replay short, and a deleted record came back

**Found by** the independent test of the clients, on three healthy nodes. A consumer that went on from its acks reconnected twice in quick succession. It got 10 of 22 changes again, a create among them, and not its delete.

**Cause.** The first connection's last ack was saved after the second had opened at the older ack. The third then began past what the second had only partly repeated.

**Fix.** Once a connection has opened from the ack, an older one's ack counts only if its position is later than that opening, which shows that the client is still there.
Fencing older connections altogether would let a paused node's late opening stop the acks of a live client.

**Cost.** A quick reconnection can repeat the last second twice.

**Test.** `changelog.TestAnAckThatLandsAfterTheNextConnectionHasOpenedCutsNoReplayShort`.
