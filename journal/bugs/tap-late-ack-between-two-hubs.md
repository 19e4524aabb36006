# Open: a late ack is lost while Tap's hub restarts

**Found by** an independent, model-run test of the fixes to Tap. Connections broke over creates, whose deletes overtook them. The acks came as other accounts' erasures ended, and the app kept 2 and 9 of 300 deleted posts.

**Cause.** `forwardAcks` tries no call again, a stopped hub drops acks, and the next ignores them until it has inherited the doubts. Only a doubt whose event timed out is repeated without an answer.

**Why it is open.** No code was tried. The hub would have to say which acks it cannot judge yet, and the connection send those again. Repeating every inherited doubt unasked would add a third copy of much after each erasure.

**Test.** `TestALateAckThatComesBetweenTwoHubsCallsForARepeat` is expected to fail.
