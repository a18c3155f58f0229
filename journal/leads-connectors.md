# Leads about connectors, the gateway and imports

Independent checks left these suspicions. Scripts are in `lab/bugs/connectors`, and each ran once.

| Lead | Outcome |
|---|---|
| Packet ids come round behind a backlog of over 65,535 under MQTT 3.1.1 | Held. `bridge_outlasts_packet_ids.py` saved 70,000 of 70,000 through a restart, on Mosquitto 2.0.11. |
| A paused broker makes messages with no time look fresh | Held. In `bridge_behind_paused_broker.py`, the latest date was 0.6 s before publication. A later run showed [another bug](bugs/paused-broker-drops-bridge.md). |
| A cached reply is pushed for a sibling as fresh | Not run. By reading, a sibling's value gets the same age as a read's. |
| A slow radio gateway | [Fixed](bugs/bridge-slow-radio-gateway.md) |
| A passing refusal drops a feed's stations | `gbfs_passing_refusal_drops_all_stations.py` holds. |
| `Retry-After` on `station_information` | [Fixed](bugs/gbfs-retry-after-date.md) |
| The bridge flaps while the cluster is down | `bridge_flaps_while_cluster_is_down.py` holds. |
| A feed or `harbinger push` sticks on a thin link | `push_fails_on_thin_link.py` and `bridge_stuck_on_thin_uplink.py` hold. A feed uses the bridge's uploader, and was not run so. |
| A station in two regions | [Fixed](bugs/gbfs-flawed-entry-stops-counts.md) |
| A `nan` beside a good value | [Fixed](bugs/nan-costs-whole-message.md) |
| Two rows with one `url` | [Fixed](bugs/shared-url-called-unlisted.md) |
| A last report without Observe | [Fixed](bugs/last-report-loses-value.md) |
| A cut number | [Fixed](bugs/cut-number-verifies.md) |
| A sibling's fault in whole seconds loses to a value of that second | [Fixed](bugs/sibling-fault-in-whole-seconds.md) |
| A delayed closure rejects a reopened sensor | [Fixed](bugs/closure-overtaken-by-reopening.md) |
| A source's first line after the restore of a backup of 0.3.0 is dropped | [Fixed](bugs/correction-lost-after-old-backup.md) |

## True, and against no promise

- **A chunked reply whose lines end in LF alone is not read.** RFC 9112 allows that for header lines, which we accept, but not for chunks. It counts as no reply, and `status` and the log say that it is not valid HTTP. `DeviceRadioTest.chunksWithBareLineFeedsAreNoReadingAndTheCauseIsNamed` shows that.
- **A cache header with an unknown word counts as a hit.** The manual says so. The reply then verifies nothing, and the log names the cause. The other choice would let a stored value verify.
- **A stopped bridge or feed is named only after `max_age_s`.** Until then its readings are as young as the kind asks for, so no label is wrong. [Three sooner signs](bugs/stopped-source-not-named.md) each name sound sources, or miss frozen ones. The tests there show the moment at which it is named.
- **A correction of a count from before `upgrade finalize` leaves its station unchecked.** 0.3.0 did not store who had pushed, so the count may be another source's. The manual's table of corrections has the case, and `RestatementsTest` shows it.

## Not fixed

In each of these, a right input and a wrong one have the same bytes, so any rule that refuses one refuses the other.

- **A stored bare number verifies.** `7` from a store and `7` from a measurement are the same reply. Refusing it would stop every device that follows the manual's standard form.
- **With a `value_path`, `"status": "defekt"` is ignored.** The member may be about the value, or about a printer on the same post. Only the operator knows, and says so with `in_service_path`. Judging by words [was tried five times](declared-replies.md), and failed in both directions.
- **Some wrong files import with exit code 0.** A file cut from `...,123` to `...,12` is also a whole file whose last line has no break, which RFC 4180 allows. The manual lists each such case with its option. We made no new attempt at the two that rest on unknown words: a total under an unknown name, and a unit in a title.
