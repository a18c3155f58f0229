# The demo's own city: one district, small enough for a laptop.
name: demo
seed: 7
start: "Tue 08:00"
history: 7d
duration: 10m
city:
  sensors: 10000
  gateways: 4
  width_km: 6
  centres: 1
  mix: {parking-bay: 0.70, bike-dock: 0.10, air-monitor: 0.15, river-gauge: 0.05}
radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
traffic:
  queries_per_s: 20
  clients: 20
  place_skew: 1.1
  queries:
    - {share: 1, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable}
events: []
