# An independent check of the connectors and files

## The method

The check followed the fixes in [what-may-verify](what-may-verify.md) and [newer-but-unusable](newer-but-unusable.md), and those to imports, OGC's times and the past hour's contacts.
It gave the same inputs to a real server of 0.4.0 and to one with the fixes, through Mosquitto, an HTTPS feed, files and GDAL. A worse answer than 0.4.0's counted as a fault, unless an upgrade step covered it.
Each fault got a test that failed before its fix.

## What it found and fixed

| Input | 0.4.0 | With the first fixes | Cause |
|---|---|---|---|
| A ChirpStack uplink of 200 bikes, at a dock of 20 | Refused | **A match** | The capacity bounded no line with an `as_of`. That was meant for feeds, but every such uplink has one. |
| A feed with no `last_updated`, whose newest station leaves while the gateway is down | It still matches | **It still matches** | The doubt was dated by the newest report that was left, and so came before that station's last line. |
| `{"value": 9, "age": 30}` as a sensor's first message after the bridge connects | 10 of 10 match | **10 of 10 are lost** | The durable connection's doubt was not dated back by the age, as the reading is. |
| A restart of the broker or the bridge, with `--trust-retained` | 10 of 10 match | 10 of 10 are unchecked | Each connection's retained copies counted as missed messages. |
| A retained `Online`, then timed values, then a restart | 10 of 10 match | 10 of 10 are unchecked | The same |
| A feed's link with `zürich` in its path | Followed | The gateway exits on a 400 | `HttpURLConnection` sends such letters unencoded. |
| A TLS handshake that breaks off, an answer that is not HTTP, or a 408 | The counts grow old | Every station is unchecked | These counted as something that the publisher had said. |
| An export of a moved sensor that has `lat` and `lon` among its attributes | Not tried | Refused in two of four formats | The attributes counted as a second place. A first import keeps such columns by default. |
| A right point beside `Longitude (°W)`, or beside a column for the hemisphere | Loads | Refused | The second place was read without its hemisphere. |
| Swapped `lat` and `lon`, with an address in `location` and the right point in `the_geom` | Loads in the wrong place | **Loads in the wrong place** | Only the first column that might hold a point was compared. |

The first is the work of two fixes that were each right alone. The exemption now also needs `"out_of_service": false`, which a feed sends with each count and the bridge never does.
Dropping the bridge's `as_of` instead would have lost the doubt that a late uplink needs.

### A held-up message beside one with no time

`bridge_repeat_undoes_undated.py` failed once in two runs: a broken dock matched. A message with no time is dated by the last ping, up to a second early. So a value that was taken just before it, and was held up, had the later date.
The script tries one point between two pings, so we tried 40, with `bridge_held_value_undoes_fault.py`. On 0.4.0 none of the docks matched, with the first fixes 20 and 32 did in two runs, and now none does.

The bridge now remembers when such a message arrived. A held-up message that was taken between its date and its arrival leaves the sensor unchecked. It keeps the last 200,000 sensors, where it kept the last 10 s.
That costs about 30 MB, and 38 of the 40 were unchecked where 0.4.0 rightly rejected 20. A bridge that has restarted in between has forgotten, and a push from another source is not seen at all.
The whole cure is a push that carries both ends of its time. That is a change of the protocol, and was not built.

### Retained copies

| Option | Verdict |
|---|---|
| Doubt at each connection | A bay that reports only its changes stays unchecked until a car moves, though nothing was missed. |
| Never doubt | Not built. At QoS 0 the copy is the only trace of a message that was missed. |
| Compare the copy with the last value | Not built. A restarted bridge has none, and its key cannot read one. |
| **Doubt, unless the copy has QoS 1 and the broker has kept the session** | Chosen. The session then brings the message itself, or has already. |

It costs this: if the broker's queue overflows, a dropped message leaves the old value sure, as it does for a message that is not retained. The manual already asks for a longer queue.

The fix for hemispheres costs a little too. A point that is wrongly south or west, beside right columns that are positive, is not noticed.

## What stayed open

All four [have since been mended](what-a-source-cannot-know.md), and so has the held-up message above.

| Input | What happens | Shown by |
|---|---|---|
| A backlog with `offline`, and after it a value with a time | The doubt is dated by its arrival, so that value is dropped, and the sensor is unchecked until its next. Holding doubts back until the backlog has ended would need to know its end, and would lose them in a crash. | `MqttBridgeTest` |
| A message with no time that waited at a site's broker | It is dated as new. | `lab/bugs/connectors/site_queue_dated_as_new.py` |
| A station that left while a gateway with only a key was down | It keeps its count. | `GbfsFeedTest` |
| A GDAL filter on `forecast_for` in RFC 3339 | The column is now text, which GDAL spells with slashes. Within one year, `<` finds nothing and `>` everything. 0.4.0 was right for a later time. The first test compared with 2020, where the year decides. | `OgcTest` |

A later look for one rule that mends the backlog or the filter found none:

- **The backlog.** The doubt must be dated after the value before it and before the value behind it, and a bridge that has just started knows neither. The cluster has a line with no place in the order, for a time that is far ahead.
  But such a doubt would also outlast a reading that the live subscription had already saved, as at every restart. A doubt by `as_of` takes back no read and no push of 0.4.0.
- **The filter.** GDAL sends a filter on any time column as `datetime`, so a layer can have only one, and it respells any text that looks like a time. A lower-case `t` would keep the text as it is, but strict parsers refuse that, and an offset would still compare wrongly.
  Only a number, or no column, is always right or loudly wrong. Either breaks the programs that read `forecast_for`, for the sake of a filter on a column that is the same in every row. These options were reasoned, and not run.

These are limits:

- A message with no time at QoS 0 that is published while the bridge is down leaves no trace, and the old value stays sure. The manual had promised a doubt.
- A device whose name takes 3 s to look up was contacted once in 145 s, on both releases, and verified in none of five searches. It now costs one read where it cost four, and `status` names it. Using the last address meanwhile could read another device.
- In a feed with no `last_updated` that has lost its newest station, an unusable answer leaves the others unchecked until any of them reports again.
- `--column lat=Y` now overrules a feature's geometry. 0.4.0 used it only for the features that had none.

## What held

- **Restarts under traffic with no times.** 300 sensors sent bare numbers while the bridge or the broker was stopped or killed, over MQTT 5 and 3.1.1. After one more message each, all 300 were sure and right, in all eight cases. We had expected the two connections to race here.
- **A backlog of 20,000 bare numbers,** half of which were renewed as the bridge came back: 10,000 were right, and 10,000 unchecked. 0.4.0 left those matching by their old values.
- **A message with no time after one from a clock 3.5 s ahead** kept its order, and the cluster dated it by its arrival.
- **A broker that replaces client ids** is refused with its cause. `--time-path` then works, for `time` and for `taken_at`.
- **The new feed client:** a private authority, an untrusted certificate, a wrong name, a 308, gzip in chunks, a 103, downloads that break off, and a body that drips, whose socket closed after 31 s. No header went to another port.
- **Value maps** of numbers, words and booleans, over MQTT and for one device with two sensors. A value that is not listed leaves its sensor unchecked.
- **Second places** with letters, decimal commas, nested properties or a height, and both remedies that the refusal names.
- **`--rows`.** Regular polls load with no option, also with a minute of jitter or with one gap in five doubled. Bays, docks with half of their polls missing, and docks at random intervals are refused with the option's name.
- **OGC's `in_s` and `at`,** also through GDAL, across pages and beside `datetime`.
- **The past hour's contacts** are "at least" after a server's restart.
- **The exemption of `Cache-Control`** was judged by reading alone. It says that a cache may store a reply, and not that one has. The script with a real nginx holds.

ChirpStack, The Things Stack, brokers other than Mosquitto, and the map in a browser were not run.

## The tests that the fixes changed

| Test | Verdict |
|---|---|
| `PayloadsTest`, `RelayTest`, `ObserveTest`, `BinaryReplyTest`, `SharedEndpointTest`, `OperatorCommandsTest`, `DeviceListTest`, `HistoryAgeTest`, `HistoryMeaningTest`, `page.test.js`, and the scripts that only gained an option | As strict |
| `ConnectionPartsTest`, `MqttUndatedTest`, `StationReadingsTest`, `OgcTest` | Stricter |
| `DeviceRadioTest` | Looser in one case, since a cached reply from an undeclared device was no longer tried. That is restored. The rest is stricter. |
| `HeaderAgeTest` | One header had left both lists, and is back among the hits. The rest is stricter. |
| `MessageReaderTest` | Looser in `aBadMessageNamesItsCause`, which took a doubt or none. Each row now says which. The deleted test went with its mechanism. |
| `RandomLogsTest`, `SamplingTest` | Looser with cause: two states are no longer guessed, and irregular samples may be refused. No misreading is allowed that was not before. |
| `bridge_dates_message_before_read.py` | It checks the opposite trade, as was intended. It no longer tries a message just after a move. |
| The promise check's P43 | Looser with cause: a server refuses writes for a second after any pause. The excuse needs that very message, server and second. |
| Its P91 | Looser with cause: with no reads at all, 0 was not under half of 0. |
| Its P108 | Looser with cause: a row may lack its reading while a push is being saved. For a sensor behind a gateway that lasts 30 s after each push, so a busy one is judged on this point only at rest. |
| Its P61, and writes that are held at rest | Stricter, and as strict |
