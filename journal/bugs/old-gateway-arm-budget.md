# An arm outlived its sensor's change of gateway

**How it showed.** An armed dock was given to another gateway, and had 31 contacts in an hour; 39 after the servers had restarted.

**Cause.** A CoAP device keeps an observation for each endpoint. The new gateway's cancel was confirmed, which gave the reads the whole budget, while the old arm lived. After a restart no leader watched the old gateway.

**Fix.** The state holds each arm's origin: its gateway and budget. It follows the sensor through moves and removal. While the origin is another gateway, the split stays and no new arm is sent. The leader has that
gateway drop the arm, and sends the cancel through it. Older state gets its origins from the leader, through the log, and older entries apply as they did.

The cancel may never be confirmed, as when the old gateway is dead. For a budget of 30:

| Then | Reads an hour | Can be armed again | Worst hour |
|---|--:|---|--:|
| Keep the split for ever | 15 | No | 30 |
| End it after the arm's life | 30 | Yes | 35, since the last report and its four repeats can come at any time |
| **Abandon the arm, and keep those five back** | 25, or 10 while armed | Yes | 30 |

An arm is abandoned after three failed cancels, or once its gateway has been deleted for five minutes. A gateway that is only cut off may still acknowledge reports, so the split stays.

**What failed first.** Meanwhile the new gateway's reads were plain. A burn then found a report numbered below such a read, from a device that holds a single arm. Those reads now carry a cancel too, though its confirmation counts for nothing.

**Test.** `GatewayChangeBudgetTest`, which fails without the fix, and `FormerGatewayTest` for a former gateway that is cut off, deleted or out of reach.

**Checked.** An independent check moved, removed and switched a busy dock at random, amid restarts and cuts, for five hours on each of 16 seeds. No hour had over 30 contacts. `WanderingArmTest` keeps two of those seeds.
Another ran 12 docks for five hours on each of 12 seeds, on a radio that lost up to half, and added restores and pauses. No hour was over. On real processes, a silent sensor that changed gateway
again after an abandoned arm was presumed to hold one from its last gateway, and got three more cancels through that. This errs toward fewer contacts, and was left.

**Cost.** One read for each armed sensor that changes gateway, and about nine minutes with no other read if the cancel needs all three tries. An abandoned arm takes 5 reads an hour for good. An arm that was
already astray before the upgrade is not known, and ends at its gateway within its life.
