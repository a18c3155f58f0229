"""The types of a record. They are JSON as it was sent and received, since a wrong reply must be kept too."""

from typing import Any

Json = dict[str, Any]
Event = Json  # A line of the record. It has `op` and `t0`, and most have `t1`. Times are Unix milliseconds.
Exchange = Json  # A request's `server`, `t0`, `t1` and `status`.
Page = Json  # An exchange with its `answer`.
Query = Json  # A search's parameters.
Row = Json  # A sensor, as registered or as shown in an answer.

# The bulky events, which are kept apart and judged one at a time.
READS = "search", "form", "tile", "lookup", "layer", "watch"
