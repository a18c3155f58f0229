# One budget of bytes for requests

Heads, bodies, rows and replies each had a limit of their own, mostly a count, and the limits multiplied: 50,000 connections, 1,024 streams, 1 MB.
`ByteBudget` is a quarter of the heap, and each request is charged to its caller from its head to its last byte. Replicas may take 60%.

| Question | Chosen | Why not the other |
|---|---|---|
| Fixed parts, or shares of what is left | Shares: 1, 2, 4, 5, 6 and 7 eighths | With a fixed part for each of N apps, an idle server refuses one large search |
| One budget, or one for each loop | One | At 16 cores and 737 MB, a loop's part held less than one first page |
| When it is spent: cut the oldest, or refuse the newest | Refuse, and cut only what has stood for a second | Under a steady overload the oldest reply is the one being sent, and none would end |
| A body: charge as it comes, or by its head | By its head | Three loads of 63 MB would each fail half way |
| A refusal or health check with no room | Up to 2,048 on a loop go uncharged, and then the oldest is cut | Charged, a flood would fail health checks; unbounded, refusals that nobody reads fill the heap |
| Idle connections | A count, from an eighth of the heap | Charged, they would let strangers lock the operator out |

## What went wrong

- A connection's buffers first shared its app's limit, so an app with too many requests lost the whole connection. They now have an eighth more.
- A new connection's unfinished head was first charged with strangers' requests, and refused when they were short. A flood of such heads then reset apps
  with long cookies, and `/metrics` got 429. Newcomers now have a share of their own, in which the oldest gives way.

Sizes are estimates: 150 bytes for a header or parameter, 2 kB for a request, and six times a body for the work on it, up to 32 MB.
