# The cost of watches, and who loses a connection

The notes on these changes were not kept. The first table therefore comes from the commits, and its figures were not measured again. The rest is an independent check.

## What changed

| Problem | Change |
|---|---|
| A watch was charged a twentieth of a query a second. That came from the target, and was a fifth of the measured cost. | It is charged a quarter. An app may hold two watches for each query a second, where it could hold ten. |
| In a place not read lately, most of a watch's cost was leaders offering the reads of each five-second wait to full gateways again and again. | After a busy gateway, the group waits only 0.5 s. |
| Up to 19% of watches stayed blind for minutes after an overload. Dozens of groups search at one moment, so each refusal renewed the overload. | The queue always admits the repeated search of watches that have begun. |
| Each piece of events was copied into a buffer of its own. | It is lent to the connection. No figure for the gain survives. |
| At its limit a server [closed the idlest connections](checking-rows-http-and-watches.md#the-resets-in-an-overload), whoever held them. | It takes them from the caller that holds the most. |
| `WatchCheck` excused a missing reading after any past fault, and always in a rejected row. | It holds watches to every saved reading, outside faults. |

Two more changes [were taken back](hidden-queues.md).
