# One line of CSV for each spell in JSON that had warm servers, from reports at RUN/ENGINE/report.json.
"engine,run,queries_per_s,no_wait_p99_ms,failed,queries_per_core_s",
(inputs | (input_filename | split("/")) as $path | .curve.spells[] | select(.warm and .form == "json")
  | [$path[-2], $path[-3], .per_s, .latency_ms.no_wait.p99, .queries.failed, (.per_core_s | round)]
  | join(","))
