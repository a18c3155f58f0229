# The map page

These were design choices; no rival was built or timed.

**Health without the operator's token.** `/v1/status` needs the token, which must not travel in a link. So
`/v1/overview` gives apps the health word and each server's contact counts, but no addresses or problems. It sends raw
counts with each server's uptime, and the page takes differences: no timer is added to the deterministic server, and a
restart shows as a smaller uptime.

**No streets by default.** The demo's city is invented and a cluster may have no internet, so distance rings give the
scale. Symbols are drawn on one canvas, because Leaflet's own canvas has no diamonds or part-filled rings.

**A sleeping phone.** The Java client trusts the monotonic clock for freshness. A browser's may stand still during
sleep, which would keep a row verified. The JavaScript client adds whatever the wall clock gains on it.

**What the screenshots changed.** A 1 km default buried the verified docks among 500 others, so it is 500 m. The
streets switch covered the radius on a phone. A restyled `<meter>` drew its bar off its track, so it is a gradient.

**A wrong guess.** The first browser test expected readings on opening. A new demo has models but no readings, since
history is uploaded as models. Such rows now say "Forecast only".

**A storm in an idle demo is found late.** In one run, with one 500 m search for docks every 5 s and almost no other
demand, 166 of 189 docks stayed predicted matches for at least 60 s after the storm began. At 70 s, 93 sentinel reads had been
made, and the count settled near 112. The page says that the servers take a while to notice.
