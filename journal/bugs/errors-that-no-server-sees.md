# An error that all servers share puts pushes out of order, and makes ages too young (open)

**Found** by reading the code. The simulation confirms each case in `GatewayAsWitnessTest`, where they are expected to fail.

**How it shows.** The servers' clocks are wrong alike, or there is one server. The gateways' clocks are true.

| The servers' clocks | What happens |
|---|---|
| Are 0.9 s or 1.9 s behind | A delayed push replaces a later read. |
| Are 1.9 s ahead | A read wins over a push from during it. |
| Are 4 s or 120 s ahead | A push from after a read is dropped. |
| Step forward in a reboot, and the gateway stops too | A delayed push replaces a later read. |
| Step back in a reboot, and the last read's gateway is silent | Ages are too young, though another gateway answers. |
| Step back by 60 s during a suspend of 120 s | Ages are too young. |

**Cause.** Servers compare their time only with each other, and with the monotonic clock of one gateway.

**What was tried.** This fix was drafted, but not finished or run. Nothing shows it to be impossible.

- Each report carries its gateway's wall clock, and the shard logs both clocks of every gateway.
- A lead of up to 5 s widens the interval of each read and report. A greater one disputes a push that it would put on the other side.
- Any gateway may show a step back, after a start or a leap. A wall clock counts for that only where no majority of several servers keeps the time.

Allowing 2 s on every lone server needs no new field. But with true clocks it would dispute each push of another value in the 2 s after a read.

**What no rule can reach.** If the gateway is wrong alike, the cluster gets the same messages as it would from a later push under true clocks.

**Cost.** None, since nothing has changed.
