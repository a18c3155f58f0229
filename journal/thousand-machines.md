# A thousand machines

## The question

Do the promises hold on 1,000 machines, through the storm, the herds and the faults of `harborline-spread`?
We know beforehand that [most of each herd will fail](herds-across-shards.md) on servers of one core.
