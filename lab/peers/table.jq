# One line for each engine and spell, from reports at RUN/ENGINE/report.json. A cell lists every run, in order.
# Of a spell that was tried again because the servers were compiling, only the last try is shown.
def each(figure): map(figure | tostring) | join("; ");
def tenths: . * 10 | round / 10;
def last_tries: group_by([.form, .per_s, .seconds])[] | last;
def verdict:
  [if .inside_bounds then "inside" else "outside" end,
   (select(.warm | not) | "compiling"), (select(.load.was_the_limit) | "LOAD WAS THE LIMIT")]
  | join(", ");

[inputs | (input_filename | split("/")) as $path | . + {run: $path[-3], engine: $path[-2]}] as $reports |
"| Engine | Queries a second | Queries a core-second | No-wait p50, ms | No-wait p99, ms | kB an answer | Failed | Bounds |",
"|---|---|---|---|---|---|---|---|",
([$reports[] | {engine} as $run
  | .curve | (.first_minute + {first: true}), (.spells | last_tries) | . + $run]
  | group_by([.engine, (.first | not), .form != "json", .form, .per_s, .seconds])[]
  | [.[0].engine,
     (.[0] | "\(.per_s | round)" + if .first then ", first minute" elif .form == "json" then "" else ", \(.form)" end),
     each(.per_core_s | round),
     each(.latency_ms.no_wait.p50 * 100 | round / 100),
     each(.latency_ms.no_wait.p99 | tenths),
     (map(.kilobytes_each) | add / length | round),
     each(.queries.failed),
     each(verdict)]
  | "| " + (map(tostring) | join(" | ")) + " |"),
([$reports[] | select(.memory)] | group_by(.engine)[]
  | "\n\(.[0].engine): \(each(.memory.bytes_per_sensor_replica | round)) bytes of live heap for each replica of a sensor"),
($reports[] | select(.passed == false) | "\nFAILED: \(.engine), run \(.run): \(.failures | join("; "))")
