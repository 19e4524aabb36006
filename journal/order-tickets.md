# Tickets for orders

Calls between nodes are repeated until they are answered, and a try that was given up may still arrive. For calls that undo each other the rule is: **no try runs after a later order.**

Each try first fetches a ticket from the leader. Tickets form a line in the memory of that one lead, and orders take their turns in the order of their tickets. A ticket that has not come back
within 250 ms is voided when a later one is waiting. A try with a void ticket, or one of another lead, is refused, and only a caller who is still there can fetch another.

An order that was given after another's reply gets its ticket after every ticket that the earlier one's tries can hold. So those have run, or never will. No clock is needed for that: the 250 ms
decide only who has to try again.

An order gives its turn up as soon as its place is fixed, in a repo's queue or in the open log entry. So orders still share entries, and a busy repo holds up no other.

| Other way | Why not |
|---|---|
| Name the leader's term in the call | The late try can reach the same lead. |
| Reset the socket, or check the context | It only narrows the race. |
| A deadline in the call | It compares two nodes' clocks, and the operator's next order can come before it. |
| Remember the IDs of calls | It stops a second run, but not the first run of a call that was repeated through another node. It also needs stored rows. |
| Refuse any ticket below the highest that has run, with no waiting | It is as safe, but a thousand consumers that connect together would void each other's tickets again and again. |

Work that must go on without its caller cannot use tickets, since it would fetch fresh ones. It [names what it acts on](bugs/late-drop.md), or [carries nothing that can be stale](bugs/half-hidden-host.md).
