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

## Not fixed

In each of these, a right input and a wrong one have the same bytes, so any rule that refuses one refuses the other.

- **A stored bare number verifies.** `7` from a store and `7` from a measurement are the same reply. Refusing it would stop every device that follows the manual's standard form.
- **With a `value_path`, `"status": "defekt"` is ignored.** The member may be about the value, or about a printer on the same post. Only the operator knows, and says so with `in_service_path`. Judging by words [was tried five times](declared-replies.md), and failed in both directions.
- **Some wrong files import with exit code 0.** A file cut from `...,123` to `...,12` is also a whole file whose last line has no break, which RFC 4180 allows. The manual lists each such case with its option. We made no new attempt at the two that rest on unknown words: a total under an unknown name, and a unit in a title.
