# The gateway reads replies as declared, and guesses nothing

## The problem

The reference gateway of 0.2.0 took any JSON object with a `value`, and judged its other members by their words: 492 lines in
`Health` and `Remarks`, nearly all of them regular expressions and their exceptions. It was wrong in both directions.

| Reply | 0.2.0 |
|---|---|
| `{"value": 7, "status": "defekt"}` | Verified: the word lists are English |
| `{"value": 412, "state": "412 µg/m³"}` | Paid for and dropped, as an HTTP error, just when the air is worst |
| `{"value": 7, "name": "Market 3"}` | Dropped at every read, as the third of March |
| A stored sample from a clock that is ahead | [Verified](bugs/clock-offset-verifies-stored-sample.md) |

The journal shows that more words would not have ended it. [Negated status](bugs/negated-status-verified.md), [negated key](bugs/negated-key-verified.md),
[unavailable](bugs/unavailable-key-verified.md), [unresponsive](bugs/unresponsive-key-verified.md) and
[unavailable with a reason](bugs/unavailable-with-reason-verified.md) are five fixes in a row, each found by attacking the one before.
And the operator saw nothing but "No usable reply" in the gateway's log.

## The choice

A reply is a bare value or has six documented members. For anything else the device list has JSON Pointers. An undeclared reply
is not used, and `status` names the device and the members. `Health`, `Remarks` and `DeviceClock` are gone.

Only the chosen design was built. The others were rejected by argument:

| Option | Why not |
|---|---|
| Learn from an undeclared reply, but do not verify it | A `0` beside `"bikes_valid": false` is [learnt, and rejects the dock](bugs/bikes-invalid-learnt.md). That is a wrong answer too. |
| Allow harmless members such as `name` and `unit` | It is a word list again, and `unit` is not harmless: the gateway does not know the kind's. |
| With a `value_path`, ignore the standard members too | Simpler to say. But the quickest upgrade is `--value-path /value --measures-on-request`, and a dock that says `"is_renting": false` would then verify. They keep their meaning. A `time` that is no date is the exception, since many devices put an uptime there. |
| With `measures_on_request`, ignore the time | A time from ten minutes ago says that the declaration is wrong or the clock is. Neither can be told from the other, so it does not verify, and `status` says why. A time that is ahead says nothing against the declaration. |
| `in_service_path` for booleans only | Then `"status": "defekt"` could only be ignored. `in_service_value` covers statuses, error codes and negative flags with one comparison. |

The patterns for cache headers stay. `X-Cache` has no standard, but they can only stop a value from verifying, and without them
[known replies](bugs/gateway-misreads-keys.md) would verify again.

A vendor's whole status object is often over 1,024 bytes, so the limit for HTTP is now 65,536.

## CoAP

The parser passed unknown critical options through, and the gateway looked only at a block's "more" bit. So the last block of
several, or a payload under OSCORE's option, was read as a number. Both are now refused, and a cancel that is answered with an
unknown critical option does not count as confirmed.

## Naming a sensor

The gateway puts a short text in the outcome, and the leader copies it into the log's `Close`. Each replica keeps the last 100 of a shard,
outside the snapshot. Keeping them on the leader alone would lose them at each failover, until a silent sensor's next try,
which can be an hour away. Keeping them all in the replicated state would cost a text for each of two million sensors on the
day of an upgrade, and a new stored format, for something that decides nothing.

## A sensor that the gateway does not know

It used to pay for each probe as for a lost one. The refund is as safe as that for `BUSY`: the relay remembers the probe until its
deadline and ignores copies, and only the boot that was asked may answer. The entry is `ENDING_NOT_SENT` with a new flag, so older
logs apply as they did.

Treating it exactly as `BUSY` would not do, for three reasons.

1. The ledger was also the brake. So the probe still counts as a miss, and the back-off for silent sensors paces it.
2. A cancel through a former gateway that has dropped the sensor must count as a failed try, or that arm is never given up. `FormerGatewayTest` covers this.
3. A first arm splits the budget when it is charged. In 0.2.0, a sensor that was registered at the wrong gateway and then moved to the right one
   would have three cancels fail, and lose five reads an hour for good, to an arm that never left. Now that split ends with the
   probe, unless the ledger was lost meanwhile.

## Checks

`undeclared-members.txt` has the 239 members that the tests of the word lists had gathered. Beside a value, none is now learnt,
verified or taken for "out of service", with or without `measures_on_request`, and each is named.

## What it costs, and what is left

A device that sends any other member is not read until its row is declared, and one that sends a `time` no longer verifies until
then. The gateway believes the declaration: with a `value_path` and no `in_service_path`, `"status": "defekt"` is ignored. Only one
member can be declared for the device's health.

## An independent check

Twelve mock devices stood behind the real gateway and a real server. Four things were wrong, and the first three are fixed.

| Reply and declaration | What happened | Now |
|---|---|---|
| `{"data": [{"bikes": 7, "is_renting": false}]}`, or `"age": 600` in that place, with `value_path` `/data/0/bikes` | A verified match, since standard members counted only at the top | They count in each object around the value |
| `{"value": 7, "meta": {"at": ..., "status": "defekt"}}` with only `time_path` `/meta/at` | A verified match: a path into `meta` declared all of it | It needs a `value_path` |
| A device that sends `error` only when it has one | No declaration fitted. With `in_service_path` it was never read while it worked, and without it the error was ignored. | `in_service_value` `null` also covers a member that is absent or empty |
| Two rows with one `url` and different paths | `status` says that the list lacks the second, which misleads. The gateway's log has the cause. | The manual says so |

These attempts found nothing.

- An unknown sensor kept its three reads through 15 searches. After the gateway restarted with it on the list, 40 searches in 20 s reached it three times, as its bucket allows. No device was asked more than three times.
- A review of the refund found no way to a 31st contact. The relay refuses an unknown sensor before it queues anything, and only in the boot that was asked.
- The guard in `closedAsUnknown` holds, and `ArmBudgetsTest` now covers it: the split stays if the ledger was lost while the charge was open, even once the assumed debt is paid.
- A password with `@` arrived whole, and is not in the log.
- `PayloadsTest`, `DeviceClockTest`, `BinaryReplyTest` and `ObserveTest` were compared with those of 0.2.0. They accept nothing more than the manual now states.

CoAP was covered by the existing tests only.
