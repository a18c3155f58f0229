# What the first fixes to 0.5.0 cost a query

The fixes to overload changed the queue and the encoder, which every query passes. So we timed a77d042a and 8ad43490 in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
It was `harborline-peak` cut to 500,000 sensors and 100 gateways, with seed 61207, on three servers of four cores. Answers averaged 12 kB, and every trial's checks passed.

```sh
bin/harbinger trial city.yaml --seed=61207 --rate=15000 --then=15000:10,30000:10 --client=plain --client-threads=6 \
  --pin=0-3,4-7,8-11 --jvm=-Xmx3g --fit=quick --warm-up=0s --duration=1s --sample=50 --out=out
```

| | 0.5.0 | With the fixes |
|---|---|---|
| Queries a core-second, at 15,000 a second | 6,102; 6,464; 4,706 | 5,971; 6,258; 4,989 |
| At 30,000 | 7,180; 7,290; 6,405 | 6,485; 7,455; 6,677 |
| No-wait p99 at 30,000, ms | 1.1; 1.0; 2.7 | 1.6; 1.0; 1.4 |
| Failed at 30,000 | 26; 0; 0 | 0; 0; 22 |
| Live heap for each copy of a sensor, bytes | 517; 515; 514 | 505; 504; 510 |
| Time for which the host withheld a core, s | 2; 2; 53 | 104; 6; 19 |

The medians are 2% and 7% lower, and both lie inside the old build's range. The host's noise is as large as that, so these runs neither show a cost nor rule out a small one.
The city sends no pushes, so the memory of recent ones is not in these figures. Full size, large answers and bulk loads were not timed.
