# One line for each rate and engine, from reports at RATE/RUN/ENGINE/report.json. A cell lists every run, in order.
def each(figure): map(figure | tostring) | join(", ");

"| Rate | Engine | Queries a core-second | No-wait p50, ms | No-wait p99, ms | kB an answer | Failed | Checks |",
"|---|---|---|---|---|---|---|---|",
([inputs | (input_filename | split("/")) as $path | . + {rate: ($path[-4] | tonumber), engine: $path[-2]}]
  | group_by([.rate, .engine])[]
  | [.[0].rate, .[0].engine,
     each(.queries.per_core_s | round),
     each(.latency_ms.no_wait.p50 * 10 | round / 10),
     each(.latency_ms.no_wait.p99 | round),
     (map(.servers.answer_bytes / .queries.sent) | add / length / 1000 | round),
     each(.queries.failed),
     (if all(.passed) then "passed" else "FAILED" end)]
  | "| " + (map(tostring) | join(" | ")) + " |")
