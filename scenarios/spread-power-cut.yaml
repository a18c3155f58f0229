# harborline-spread, and then a power cut from which three servers never return.
name: spread-power-cut
seed: 19
start: "Tue 08:00"
history: 7d
duration: 9m
city:
  sensors: 2000000
  gateways: 400
  width_km: 80
  centres: 12
  mix: {parking-bay: 0.70, bike-dock: 0.10, air-monitor: 0.15, river-gauge: 0.05}
radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
traffic:
  queries_per_s: 3000
  clients: 20000
  place_skew: 1.1
  queries:
    - {share: 0.08, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable}
    - {share: 0.07, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable, wait_ms: 0}
    - {share: 0.10, kind: bike-dock, radius_m: [500], min: [1, 3, 5], mode: reliable, wait_ms: 0}
    - {share: 0.15, kind: bike-dock, radius_m: [1000], min: [1, 2, 5], mode: top, limit: 5}
    - {share: 0.25, kind: parking-bay, radius_m: [500], min: [1], mode: top, limit: 5}
    - {share: 0.10, kind: parking-bay, radius_m: [200], min: [1], mode: reliable, wait_ms: 0}
    - {share: 0.14, kind: air-monitor, radius_m: [1000], max: [5, 12, 35], mode: reliable, wait_ms: 0}
    - {share: 0.10, kind: river-gauge, radius_m: [1500], min: [0.1, 0.5, 1.0], mode: reliable}
    - {share: 0.00995, kind: air-monitor, max: [12], mode: count}
    - {share: 0.00005, kind: air-monitor, max: [12], mode: reliable, wait_ms: 0}
events:
  - {at: 10s, register: {sensors: 50000, over: 7m}}
  - {at: 1m, fault: {do: kill, target: busiest-index}}
  - {at: 2m, storm: {sensors: 300000, over: 60s, lasts: 20m}}
  - {at: 150s, fault: {do: pause, target: busiest-index, lasts: 20s}}
  - {at: 4m, herd: {queries: 5000, over: 2s, repeat_every: 30s, lasts: 3m, kind: bike-dock, radius_m: 2000, min: 5, jitter_m: 100}}
  - {at: 5m, fault: {do: cut-off, target: busiest-index, lasts: 30s}}
  - {at: 6m, fault: {do: kill, target: any-gateway, lasts: 20s}}
  - {at: 390s, fault: {do: wipe, target: busiest-index, lasts: 10s}}
  - {at: 450s, fault: {do: kill, target: busiest-index}}
  - {at: 450s, fault: {do: kill, target: fullest-index}}
  - {at: 450s, fault: {do: kill, target: any-index}}
  - {at: 450s, fault: {do: kill, target: all-index, lasts: 10s}}
