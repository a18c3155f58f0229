# Judging a run from outside

## The problem

One checker and one scorer must serve a trial on one machine, a run over many, a replay on a virtual clock and the
baselines. On real processes they must not slow the run that they time. At the peak the servers send 48 MB of
answers a second, and a city-wide listing has 300,000 rows.

## Check while running, or afterwards

Checking in the load process would mean tailing the contact logs, holding answers back until the logs catch up, and a
second path for runs whose fields are on other machines. Instead a load writes its evidence to files and `check` merges
them by time afterwards; `trial` is the two in a row. Only this way was built. What it costs, measured on a busy machine:

| Run | Sampled queries a second | Evidence | Check |
|---|---|---|---|
| `harborline-peak`, 90 s with warm-up, with 2 million read-backs | about 200 | 116 MB | 21 s |
| `every-fault`, 310 s | all, about 290 | 177 MB | 35 s |

So an hour of `long-faults` wants `--sample 50`. A replay feeds the same judge directly and writes nothing.

## Check the server, not the client

The Java client demotes late verified entries and replaces older readings, which would hide a server's fault. So the
checker takes each answer as it arrived. For delivery it checks something stronger than one delivery time: the reading
must be under 5 s old at the last moment at which a client could still hold the entry verified.

## Counts

A count's total covers sensors that cannot be scored (dead, or in a gap), and does not say what it made of them. At first
we judged only the city-wide listings of the same range, which show the probabilities. That left the totals that apps really
get unjudged, and a scenario with no listing had a count error made of failed queries alone (0.998).

Comparing shares (stated over the scope, true over the scored) charges a policy for what it believes of sensors in a gap.
With 23 air sources, one gap is 4% of the scope, against an allowance of about 0.3%. So a total's error is its distance from
the interval that any truth of the unscored sensors allows. That is lenient on one side while a source is in a gap, so the
exact figure from listings stays beside it, and both must pass.

## Cutting a server off

Network namespaces need privileges. A proxy in front of each server cannot tell who is calling, since TLS hides it. The
server already takes its network and clock as a `Host`, so the lab wraps the real one and drops frames there. Apps still
reach the cut-off server, which is the harder case: the first run showed 92 incomplete answers passing through the client
during a 20 s cut.

## No process left behind

A child that watches its own input cannot notice its parent's death while it is paused. Each child therefore has a small
shell beside it, which passes on our signals and kills the child when its input closes.

## The demo on two cores

With the default compilers, the demo's three servers and field used 33 s of CPU to start, and it was ready after 35 s on
two shared cores. With the quick compiler alone and the serial collector they used 16 s, and it was ready after 18 s. The
demo uses those flags when it has few cores; trials never do.

## Wrong guesses

The load first ran on the default collector. A recording at 3,000 queries a second showed it pausing for 20 to 27 ms
twice in 15 s, which an open-loop timer charges to the servers. The launcher now gives `trial` and `load` ZGC.

An outcome first carried only its slowest page's latency, and its end was taken from that. A listing of many pages that
began before a fault and failed inside it was then counted as a failure outside faults. A seeded fault run found it.
