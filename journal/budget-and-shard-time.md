# Keeping the budget without trusting a clock or a process

## The problem

"At most 30 contacts in any hour" has to hold when the leader is paused between deciding and sending, when a gateway is
paused between checking and transmitting, when frames are repeated, and when a sensor changes shards. The size of the
bucket is a separate question, in [ledger.md](ledger.md).

## What we chose

- **Every replica checks every charge** as it applies it (`Accounts`). The planner is the code that changes most, so it
  is outside the argument: whatever it asks for, the log refuses a fourth read.
- **One formula for every budget.** A charge may open 260 s early and costs 3,900 s / n. For n = 30 that is the bucket of
  3 with one more every 130 s, and a weak battery's lower budget needs no second rule.
- **An open charge travels with its sensor.** The first design closed it at the source before a move. That makes a
  registration wait for the old gateway, which is exactly the machine that has died when an operator moves its
  sensors. Now the target closes it as a new leader would, and the write is acknowledged at once.
- **Entries name their term.** A tick read under one spell of leadership could otherwise be appended under a later one.

## Traps

| Trap | Why it breaks the budget | Answer |
|---|---|---|
| Counting an arriving debt from the shard's last tick | An idle shard's last tick can be hours old, so the next tick forgives the debt | The debt waits for a tick that was read after the leader saw the arrival (`seen_change`) |
| Refunding a probe that a gateway calls expired | It may be the late copy of a frame whose first copy was transmitted | Only `BUSY` is refunded |
| Closing a charge on any report with another boot id | A delayed report can come from a boot *before* the charge's | Only the reply to a request sent after the charge counts |
| Trusting outcomes from a new boot | It cannot know what the old one did | An outcome must come from the charge's boot |

These four were found by reasoning before the simulation ran, and `ShardStateTest` or the burn covers each path.

## A wrong guess: a lost ledger

After a forced recovery or a restore, we first allowed no read for a whole window, 3,640 s. That is safe, and blinds a
shard for an hour just when it has lost its readings. But the lost history obeyed the bucket too, so it can owe at most an
empty bucket and one open charge. Assuming that is just as safe and costs 260 s. `LedgerTest` loses the ledger at random
moments and still finds every 31 contacts 3,640 s apart.

## Sharing a gateway

A gateway serves sensors of every kind, so four or more shards use it. We wanted no arbiter (one more thing to fail) and
no logic in the gateway, so each shard keeps the same imaginary bucket and learns the others' use from one counter in
the gateway's reports. The test wakes up to 8 greedy shards at once, on a gateway of 50 reads a second, and looks for the
shortest time that holds 201 probes. It must be at least 5 s.

| Version | Shortest time |
|---|---|
| 70% share, others' probes charged beyond the refill since the last report | 4.60 s |
| Only 3 probes before fresh news | 4.60 s: the real fault was counting one refill twice, for our debt and for theirs |
| Others' probes charged beyond what spilled over the full bucket | 4.90 s, with 5 shards |
| Only 3 at a time while others are emptying it too | 4.95 s, with 7 shards |
| 65% share | passes |

The price is that one busy gateway relays 32 reads a second, not the 40 that the rule would allow.
