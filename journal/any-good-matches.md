# Any good matches

## The problem

Most of the bays' contacts served `top`. It must find out whether each nearer bay has just become free, and those are the bays whose forecasts are least sure.
A driver needs five bays that are free, and does not need the exact nearest five.

## The design

`any` is `top` with a different last step. Shards and merges keep the one order of `top`, and stop at the slack past the fifth match. The coordinator then takes the surest five (`SurestMatches`).
We could have had each shard choose, but a shard's reach is longer than the whole area's, so its choice may lie outside that. The answer would then depend on where shards end.
At most 4 x limit + 20 matches compete, which bounds the work for a huge slack.

The planner gives a stake only to the five that would be listed (`AnyStakes`). The baselines get the same form: they need only the five matches with the newest readings.

## What it saves

Bays alone, on recorded traces, for six hours from 04:00, on seed 31. "Listings" is the line that lists every bay within 200 m.

| Traffic | Contacts | Listings: missed, false | The five: false |
|---|--:|--:|--:|
| `any` alone | 0.69 | | 0.78% |
| `top` alone | 1.49 | | 1.23% |
| Listings alone | 5.37 | 1.09%, 1.27% | |
| `top` and listings, which is `harborline-day` | 2.33 | 1.46%, 2.07% | 0.99% |
| `any` and listings, with only the listings steering the price | 5.64 | 0.85%, 1.00% | 0.38% |
| `any` and listings, with both steering it (kept) | 2.23 | 1.96%, 1.85% | 0.60% |

On seed 41, for eight hours, which we did not use while designing, `day-any` took 2.55 and `harborline-day` 2.59. The demand cache took 3.95 with the same form.

**Our wrong guess** was that the day would fall by what the `top` line cost. The aim is for a kind's answers together, and in `harborline-day` the listings are far worse than a poller's, while `top` makes up for them.
Held to the aim by themselves, the listings cost 5.37, which is 3.8 for the whole city before any other kind is read. So no planner of this sort can meet both halves of the target: 2.2 for the city, and every other line passing by itself.

We first left the errors of `any` out of the books, so that its easy answers could not hide the listings' errors. That holds each line to the aim, but an operator whose apps move from `top` to `any` would see the bays' contacts more than double.
An easier question must not cost more, so `any` now counts with the rest of its kind, as `top` does. The commit "Add mode=any" has the first form.
The cost is that the listings miss more matches than beside `top`, and make fewer false claims. The lab's gate `other-lines` shows that they do not pass by themselves.
