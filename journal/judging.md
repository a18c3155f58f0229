# A lab that can see wrong answers

## The problem

The gates passed on `harborline-day` while a monitor at 400 µg/m³ stayed rejected for 42 minutes. The lab had one city, in which
the copies of a trace went wrong together, and several checks that passed on no evidence.

## What we found on the way

- **The poller did not see the product's queries.** Traffic was seeded by the moment at which the warm-up began. The replay
  began a few milliseconds late, after its models were uploaded, and `stress` gave the poller ten minutes where `compare`
  gave it an hour. So every gate compared two samples of queries. Measured traffic is now seeded at time zero, and the
  poller has a warm-up of its own, five rounds, in every command.
- **Seeds differ by more than any margin.** The seed places the hot spots. In the same ten minutes, five seeds cost 2.16 to 2.92
  contacts. A ratio to a baseline means something only on one seed.
- **Hourly count errors were skipped** below five cases, and a part too small even when pooled was dropped. Each measure now
  pools by its own cases, and what remains too small fails.

## Timing a jump

A tenth of the clients is scored, so a sensor asked about every 10 s in three ranges is seen every five minutes in each. That cannot
time a target of 10 s, and the error flatters us. Judging every query that touches a jumped sensor would be more than half of all
queries. So the traffic adds those that reach it in the 30 s after the jump, and in the minute after `max_age_s` has run out.

Listings and `top` are followed apart. With one record for both, a right listing would end each spell, and a sensor that `top`
always left out would pass. Our first version charged two river gauges 43 and 65 minutes, where the rest took under 15. The only `top` queries for rivers are the
rare ones with `confidence=1`, whose unverified matches are unchecked by definition, and a question first asked late was charged from the jump. A jumped value still follows its trace a little, or it would be taken for a stuck sensor.

## Baselines under `max_age_s`

Baselines need pass only `quality`, where an unchecked sensor counts by its probability. So the age limit costs them nothing
unless they must read. Making them read every listed sensor would be unfair the other way, since the product may leave thin
demand unchecked, and the city-wide listing touches every air monitor. They read only what a local query needs twice within the age.

## The speed of a replay

We guessed that the simulated cluster's idle work was the cost. A profile of three servers said otherwise:

| Share of the simulating thread | |
|---|--:|
| Finding and labelling rows | 26% |
| The planner's study of demand | 18% |
| Applying readings on three replicas | 13% |
| Followers taking the leader's demand | 9% |
| The event heap, the network and Raft's own work | under 10% |

So a replay is as fast as the product, and leaving any of that out would be a second implementation again. The quick harness
was one, and disagreed with replays. In its place a run can keep some kinds (`--kinds`) and use one server, and seeds run side by
side. Keeping the same sensors while leaving kinds out would have needed a case in the loader, the audit and the checker. A smaller city
with the same places and rates needed none.

`stress` on two hours of `harborline-day` with quick models, in seconds, three times in turn on a busy machine:

| Whole city, 3 servers | Bays alone, 1 server | Docks | Air | Rivers |
|---|---|---|---|---|
| 167, 166, 162 | 40, 38, 35 | 41, 37, 42 | 27, 24, 34 | 19, 18, 26 |

That is four to eight times as fast for one kind, and no less CPU for all four. The whole replay, which published figures need, did not get faster.

In the scorer, a third of the time was cache misses in the traces. It now keeps each value until the next change.

## A check for 1,000 machines

The one run at that size ended without a verdict, because one process could not check 650 MB of logs in time. Two ways to share it:

- **Send the contact log to every load.** Each could then run the whole check unchanged, but tens of megabytes would go to each
  of 100 machines, and every one would parse them all. We did not build it.
- **Check at the load what needs no contacts,** which is completeness, order and the score, and pass on only the rows that must be
  joined: verified ones, and the first to show each reading. The price is that a silent sensor just back from a gap is no longer excused.

On made-up logs of `harborline-spread` (400 fields, 100 loads, 3.7 million contacts, 62,000 listings), one run each on a busy machine:

| | Travels | On each machine | At the centre |
|---|--:|--:|--:|
| All logs in one place | 827 MB | | 183 s |
| Reduced first | 254 MB: 2.1 from a load, 0.1 from a field | 7 s | 16 s |

Both gave the same counts of cases. We had hoped for less to travel, but with 100 loads each sees most readings only once or twice.
Joining only a sample of the plain readings would shrink it, and weaken the check.
