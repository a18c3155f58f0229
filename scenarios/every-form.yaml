# every-fault, where apps ask for any good matches, for blocks, for sensors by id, and for each sensor's own level. Run it on 5 servers.
name: every-form
seed: 16
start: "Tue 08:00"
history: 7d
duration: 5m
city:
  sensors: 20000
  gateways: 4
  width_km: 8
  centres: 1
  mix: {parking-bay: 0.70, bike-dock: 0.10, air-monitor: 0.15, river-gauge: 0.05}
radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
traffic:
  queries_per_s: 200
  clients: 20
  place_skew: 1.1
  queries:
    - {share: 0.15, kind: parking-bay, radius_m: [500], min: [1], mode: any, limit: 5}
    - {share: 0.10, kind: bike-dock, radius_m: [1000], min: [1, 2, 5], mode: any, limit: 5, slack_m: 100}
    - {share: 0.15, kind: parking-bay, radius_m: [500], min: [1], mode: groups, limit: 3}
    - {share: 0.10, kind: parking-bay, radius_m: [200], min: [1], mode: groups, wait_ms: 0}
    - {share: 0.15, kind: bike-dock, ids: 100, min: [1, 5], wait_ms: 0}
    - {share: 0.10, kind: parking-bay, ids: 20, min: [1]}
    - {share: 0.10, kind: river-gauge, radius_m: [1500], min_from: level}
    - {share: 0.10, kind: bike-dock, radius_m: [1000], min_from: level, mode: top, limit: 5}
    - {share: 0.05, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable}
events:
  - {at: 5s, herd: {queries: 1000, over: 2s, repeat_every: 11s, lasts: 280s, kind: bike-dock, radius_m: 1000, min: 5, jitter_m: 200}}
  - {at: 10s, register: {sensors: 5000, over: 270s}}
  - {at: 10s, move: {sensors: 500, over: 270s}}
  - {at: 10s, reregister: {sensors: 500, over: 270s}}
  - {at: 19s, split: {shards: 1}}
  - {at: 20s, fault: {do: kill, target: busiest-index, lasts: 10s}}
  - {at: 50s, fault: {do: pause, target: busiest-index, lasts: 12s}}
  - {at: 70s, storm: {sensors: 4000, over: 20s, lasts: 2m}}
  - {at: 80s, fault: {do: cut-off, target: busiest-index, lasts: 20s}}
  - {at: 115s, fault: {do: wipe, target: any-index, lasts: 5s}}
  - {at: 150s, fault: {do: old-disk, target: busiest-index, lasts: 5s}}
  - {at: 180s, fault: {do: clock-jump, target: busiest-index, lasts: 40s}}
  - {at: 200s, fault: {do: pause, target: any-gateway, lasts: 8s}}
  - {at: 215s, fault: {do: kill, target: any-gateway, lasts: 10s}}
  - {at: 240s, fault: {do: kill, target: all-index, lasts: 5s}}
