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
always left out would pass. A jumped value still follows its trace a little, or it would be taken for a stuck sensor.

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

In the scorer, a third of the time was cache misses in the traces. It now keeps each value until the next change.
