# GBFS feeds

## The problem

Polled as a device, a feed gave `no-reply`. Imported as a history, a station with `is_renting: false` matched at 0.9992. The fault that other apps have is to show the time of the download over readings that are weeks old.

## What dates a count

| Option | Result |
|---|---|
| The fetch | A frozen feed is fresh for ever |
| The file's `last_updated` | A station that lost its link is fresh for ever |
| **The station's `last_reported`, and no later than the file** | Chosen. A system that reports only on a change has quiet stations turn unchecked, which is honest. |

A closure is dated by the file, since a closed station is often silent. One in Toronto had no `last_reported` at all.

That choice made two traps, because the cluster keeps the later of two statements, and the first of two with one time. A station that reopens with no new report would stay closed, and a count that the publisher
corrects would be refused. Either is now dated 1 ms after what it replaces, if that makes it at most five minutes younger, which is the lag that GBFS allows. The gateway remembers this only in memory, so after its restart such a station waits for its next report. [Restated readings](restated-readings.md) have since replaced this.

A wrong time zone puts a whole feed an hour ahead. Refusing only the future readings would then accept exactly those that are an hour old, as fresh. So the whole file is refused, and stays refused when its time comes.

Paris's file has `lastUpdatedOther` in place of `last_updated`, numeric ids, and a `ttl` of 3,600. Rather than know that name, we let the newest report stand in for a missing time. `--ttl-s` is for such a `ttl`.

## Registering

The importer reads files twice and refuses a whole file on doubt, which suits a person at a terminal. A follower must carry on, so it has its own few lines for the five members. It writes only what differs, so a round with no change makes no registration.

With the operator's token, a push can reach any sensor. Two systems that both number from 1 would silently feed each other's sensors, so a station is pushed only once its registration is confirmed.

## Speed, as first measured

Three servers, the feed's server and the gateway shared two cores.

| Stations | From the start until all are registered and saved | Each later fetch, until it is saved (three runs) |
|--:|--:|--:|
| 23 | 3.2 s | 0.05 to 0.08 s |
| 1,485 | 4.0 s | 0.1 to 0.3 s |
| 50,000 | 19 s | 2.3 to 2.8 s |
