# An arm outlived its gateway's address, port or key

**How it showed.** A CoAP device files an arm under the gateway's address and port, and a token that is made from the gateway's key and the device's URL. When a gateway kept its id but restarted with another
of these, its cancel was confirmed while the old arm lived. The reads got all 30 back, and that arm could still make one report and four repeats.

**Cause.** A device confirms a cancel whether or not it knew the token, and the gateway stores nothing.

**Fix.** The servers remember for it. Each outcome of an arm or a cancel carries `endpoint`, a keyed hash of the source address, port, sensor and URL, and the arm's [origin](old-gateway-arm-budget.md) keeps it.
An outcome under another endpoint abandons the arm, and the ledger pays at once for its five tries. Entries and gateways without the field act as before.

| Option | Why not |
|---|---|
| Abandon every arm at each restart of its gateway | An ordinary restart would cost 5 reads an hour for good |
| A key in a file of its own | It mends one case of four, and the gateway would need a folder |
| `c.pmax`, so that a lost arm speaks and ends within a known time | It rests on a device's honouring it, and no arm made before has it |
| One endpoint in the gateway's status | It misses a URL, and the address differs from device to device |

**What it cannot see.** A change in an address translator between the two; and a change after an arm whose endpoint never reached the log, as one from an earlier release, a lost ledger, or a first arm whose
outcome died with the gateway. Those arms are covered from their next read on. [A later change](../proof-that-an-arm-ended.md) covers the last two from the start.

**Test.** `GatewayEndpointTest` gives 30 reads beside a live arm without the fix, and at most 25 with it. `ObserveTest` holds what the endpoint changes with; no test changes the source address.
Its expected failure asked the gateway alone to withhold the confirmation, which it cannot know to do. These two replace it, and hold the budget that it was about.

**Review of the replacement.** An independent check found it as strict: the old test changed the key and the port and was allowed to fail, and the new ones must pass for each of them and for the URL. They meet only at
`Radio.endpoint`, so no test joins the real gateway to the servers here, and the hour that they count begins 35 minutes after the change.

**Checked.** An independent check simulated one server and 16 stock docks with budgets of 9 to 30, for four hours on each of 24 seeds. The gateway restarted at random, and on 18 seeds moved among four endpoints, 104 times in all.
The server restarted too, `reports` was switched on and off, and requests and replies were lost. Every report took five tries, and 140 arms that were left behind made their last one at a random later time.
No dock was over its budget in any hour. With the endpoint withheld from the servers, 17 of those 18 seeds broke a budget. Two earlier workloads, of 24 and 16 seeds, also passed, but seldom had a dock report.
No real device was used, and the gateway never died in the middle of a probe on purpose.

**Cost.** Each such change takes 5 reads an hour for good from every sensor that was armed, also where the URL is a new device's, and after three it is not armed again. Switching `reports` off
and letting it be read first avoids that. Its reads also pause for about 15 minutes. An armed sensor takes about 40 bytes more.
