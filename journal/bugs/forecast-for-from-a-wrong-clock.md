# `forecast_for` can come from a wrong clock

**Open.** It has no test of its own yet.

## How it showed

`harbinger burn --seeds 16000000 --trace` fails at e7fc1da1, with one wrong label. All three servers lost power, and one started again with its clock 42 hours and 51 minutes ahead. A search with `in_s=0` was sent under three
seconds later. Its answer had a `forecast_for` that was ahead by that offset and 4,998 ms more.

The seed passes on later commits. We know of no change that fixed it, so its faults have probably just moved.

## The likely cause

We have not confirmed this. The 4,998 ms suggest that the answer was dated when the search timed out. `ClockCheck` excuses a wrong time only while a server does not know that its clock is in doubt. A server that does
know gives no ages, but it seems still to name a `forecast_for` by its own clock.

## What to do

A server whose clock is in doubt cannot say which time a later search is about, so it should probably refuse such a search as unavailable.
