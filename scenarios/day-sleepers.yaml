# harborline-day, where half of each kind can be reached only for ten seconds in every two minutes.
name: day-sleepers
seed: 12
start: "Wed 04:00"
history: 7d
duration: 24h
city:
  sensors: 40000
  gateways: 8
  width_km: 11.3
  centres: 1
  mix: {parking-bay: 0.70, bike-dock: 0.10, air-monitor: 0.15, river-gauge: 0.05}
  sleepers: {share: 0.5, every: 2m, awake: 10s}
radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
traffic:
  queries_per_s: 60
  clients: 400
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
events: []
