# Two kinds that the product does not know. Their traces are generated, so run it without --traces.
name: day-other-kinds
seed: 12
start: "Wed 04:00"
history: 7d
duration: 24h
city:
  sensors: 8000
  gateways: 2
  width_km: 11.3
  centres: 1
  mix: {car-park: 0.5, cold-store: 0.5}
  truth: independent
radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
traffic:
  queries_per_s: 12
  clients: 200
  place_skew: 1.1
  queries:
    - {share: 0.35, kind: car-park, radius_m: [1500], min: [1, 20], mode: top, limit: 5}
    - {share: 0.25, kind: car-park, radius_m: [800], min: [10, 50], mode: reliable, wait_ms: 0}
    - {share: 0.39, kind: cold-store, radius_m: [1000], min: [-15, -10], mode: reliable}
    - {share: 0.01, kind: cold-store, min: [-15], mode: count}
events: []
