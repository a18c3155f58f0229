# One line of CSV for each rate of each run, later spells included, from reports at RATE/RUN/ENGINE/report.json.
"engine,run,queries_per_s,no_wait_p99_ms,failed,queries_per_core_s",
(inputs | (input_filename | split("/")) as $path | (. + {per_s: ($path[-4] | tonumber)}), .spells[]?
  | [$path[-2], $path[-3], .per_s, .latency_ms.no_wait.p99, (.queries // . | .failed, (.per_core_s | round))]
  | join(","))
