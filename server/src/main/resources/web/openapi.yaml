openapi: 3.1.0
info:
  title: Harbinger
  version: 0.5.0
  description: >-
    Finds sensors whose current reading is in a range, without asking every sensor. Any server answers any request.
    To begin, try `GET /v1/search?kind=bike-dock&lat=51.5&lon=-0.12&radius=2km&gte=5`.


    An app sends its key in `X-Api-Key`. Writes need the operator's token, as `Authorization: Bearer TOKEN`.
    A write returns once a majority of replicas has saved it, and is safe to repeat.


    Replies under /v1 carry `Harbinger-Generation: CLUSTER.NUMBER`. If the number is below the highest that you have seen
    for that cluster, the reply comes from a server that a forced recovery or a restore has left behind. Discard it, and ask another server.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security: [{operator: []}]

paths:
  /v1/search:
    parameters:
      - {name: kind, in: query, example: bike-dock, schema: {type: string}, description: "Such as parking-bay, bike-dock, air-monitor or river-gauge. Only a search by id may leave it out."}
      - {name: lat, in: query, schema: {type: number, minimum: -90, maximum: 90}, description: "The circle's centre"}
      - {name: lon, in: query, schema: {type: number, minimum: -180, maximum: 180}, description: "The circle's centre"}
      - {name: radius, in: query, schema: {type: string}, description: "The circle's radius, as a great-circle distance. It is in metres, or has a unit, as in 500m or 2km."}
      - {name: bbox, in: query, schema: {type: string}, description: "A box in place of a circle, as west,south,east,north. If west is above east, it crosses the antimeridian."}
      - {name: gte, in: query, example: 5, schema: {type: number}, description: "A match has at least this value. Written by hand, any of the four ends may be @KEY, for the number in each sensor's own attribute. A sensor without one is unchecked."}
      - {name: gt, in: query, schema: {type: number}, description: "A match is above this value"}
      - {name: lte, in: query, schema: {type: number}, description: "A match has at most this value"}
      - {name: lt, in: query, schema: {type: number}, description: "A match is below this value"}
      - {name: mode, in: query, schema: {enum: [reliable, any, top, count, groups], default: reliable}, description: "reliable lists every sensor of the kind in the area, any lists the surest matches that are about as near as the nearest, top lists the nearest matches, count gives only totals, and groups gives the chance that each group of sensors has enough matches. groups takes at most 10000 sensors in scope."}
      - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 4000}, description: "How long the search may wait for sensors to reply. The default is 1000, or 0 for count."}
      - {name: confidence, in: query, schema: {type: number, exclusiveMinimum: 0, maximum: 1, default: 0.9}, description: "A forecast with at least this probability is a predicted match. With 1, a search that may wait neither accepts nor rejects on a forecast. In top, a row that is unchecked for any reason but budget is then late. Each verified match among the next limit + 20 sensors, the best first, replaces the worst late row. A lone late row with a probability of at least 0.99 stays. Rows are always in rank order."}
      - {name: reject_below, in: query, schema: {type: number, minimum: 0, maximum: 1, default: 0.1}, description: "A sensor with a lower probability is rejected. With 0 none is, and an unlikely sensor is unchecked, with its low probability."}
      - {name: max_age_s, in: query, schema: {type: integer, minimum: 1, maximum: 31536000}, description: "A sensor whose last reading is older is read, or else is unchecked. The default is the kind's. A lower one spends the app's allowance for verification."}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000}, description: "For top and any, the number of matches, which is 10 by default, and at most 1000 for any. For groups, one under 10000 asks for only so many of the nearest groups whose probability reaches the confidence. Otherwise the sensors on a page, 10000 by default."}
      - {name: slack_m, in: query, schema: {type: number, minimum: 0}, description: "For any, where it is 25 by default, and for top in an area that is ranked by distance, where it is 0. Take a match up to this many metres farther than the nearest, if that spares a read."}
      - {name: cursor, in: query, schema: {type: string}, description: "Where the page starts. It comes in the previous page's `next`."}
      - {name: format, in: query, schema: {enum: [json, geojson, binary, packed]}, description: "Overrides Accept. All but binary round coordinates to nine places and distances down to centimetres. Binary ignores `fields`."}
      - {name: in_s, in: query, schema: {type: number, minimum: 0, maximum: 3600}, description: "Asks about this many seconds later. It cannot be combined with `at`."}
      - {name: at, in: query, schema: {type: string, format: date-time}, description: "Asks about a time in the next hour. One that is over 5 s past is refused."}
      - {name: fields, in: query, schema: {type: string}, description: "The members of each row, such as id,label,probability. The id always comes, and a verified label brings verified_for_ms. By default, all but name, attributes, expected, low and high. Rejected sensors get those last three too, and lat and lon if they are named."}
      - {name: rejected, in: query, schema: {enum: [list, places, count], default: list}, description: "count leaves out the list of rejected sensors. places gives them their lat and lon; the binary forms need it even if fields names those."}
      - {name: where, in: query, schema: {type: string}, description: 'Only sensors with all of these attributes, as a JSON object such as {"accessible": "yes"}. They are compared exactly. By hand, `where.accessible=yes` is shorter and means the same. A list takes any of its values, as in {"zone": ["a", "b"]} or `where.zone.in=a,b`. Lists may have 100 values and 2,048 bytes in all.'}
      - {name: demand, in: query, schema: {enum: [usual, none], default: usual}, description: "With none, it causes no read, now or later, and so never waits."}
      - {name: group_by, in: query, schema: {type: string}, description: "Required for groups: the attribute whose values are the groups"}
      - {name: at_least, in: query, schema: {type: integer, minimum: 1, maximum: 100000000}, description: "For groups, where it is 1 by default, and for count. The answer has the probability of at least this many matches."}
    get:
      operationId: search
      tags: [Search]
      summary: Find sensors whose reading is in a range
      description: >-
        Give at least one bound. With no area the search looks everywhere. An unknown parameter is refused.
        `top` lists the sensors that are verified or more likely to match than not, the nearest first, or the likeliest if there is no circle.
        If those are fewer than `limit`, the unchecked sensors whose evidence is too old or missing follow them, even if they are nearer.
        A server that does not hold the sensors at a circle's centre lists the URLs of those that do in `Harbinger-Holders`, separated by spaces. One that holds them does so now and then.
        With no area it names the holders of the kind's first shard, where such queries share their work.
        A server that is short of CPU adds `Harbinger-Slow: true` to every reply, so that its callers can prefer another.
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200":
          description: The answer, or one page of it
          headers:
            Harbinger-Max-Age: {schema: {type: integer}, description: "The kind's max_age_s. A verified match that has run out may fall back on its forecast until its reading is this old, or as old as the search's own max_age_s."}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Answer"}}
            application/geo+json: {schema: {$ref: "#/components/schemas/Answer"}}
            application/vnd.harbinger.answer: {}
            application/vnd.harbinger.packed: {}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [Search]
      operationId: searchShape
      summary: Find sensors in a polygon, along a route, or by id
      description: >-
        The same search, with its area in the body. It refuses `lat`, `lon`, `radius` and `bbox`.
        For a line, each row has `along_m` in place of `distance_m`, and `top` ranks by that. For polygons, `top` lists the likeliest.
        With `sensors` in place of a shape, it lists those sensors of any kinds, each with its own range and time, and names the other ids in `unknown`.
        For the next page, post the same body to `next`. It changes nothing, and is safe to repeat.
      security: [{}, {key: []}, {operator: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SearchShape"}
            example: {intersects: {type: LineString, coordinates: [[-0.14, 51.5], [-0.12, 51.51]]}, buffer_m: 200}
      responses:
        "200":
          description: The answer, or one page of it
          headers:
            Harbinger-Max-Age: {schema: {type: integer}, description: "The kind's max_age_s. A verified match that has run out may fall back on its forecast until its reading is this old, or as old as the search's own max_age_s."}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Answer"}}
            application/geo+json: {schema: {$ref: "#/components/schemas/Answer"}}
            application/vnd.harbinger.answer: {}
            application/vnd.harbinger.packed: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/watch:
    parameters:
      - {name: kind, in: query, required: true, example: bike-dock, schema: {type: string}, description: "Such as parking-bay, bike-dock, air-monitor or river-gauge"}
      - {name: lat, in: query, schema: {type: number, minimum: -90, maximum: 90}, description: "The circle's centre"}
      - {name: lon, in: query, schema: {type: number, minimum: -180, maximum: 180}, description: "The circle's centre"}
      - {name: radius, in: query, schema: {type: string}, description: "The circle's radius, as a great-circle distance. It is in metres, or has a unit, as in 500m or 2km."}
      - {name: bbox, in: query, schema: {type: string}, description: "A box in place of a circle, as west,south,east,north. If west is above east, it crosses the antimeridian."}
      - {name: gte, in: query, example: 5, schema: {type: number}, description: "A match has at least this value. Written by hand, any of the four ends may be @KEY, for the number in each sensor's own attribute. A sensor without one is unchecked."}
      - {name: gt, in: query, schema: {type: number}, description: "A match is above this value"}
      - {name: lte, in: query, schema: {type: number}, description: "A match has at most this value"}
      - {name: lt, in: query, schema: {type: number}, description: "A match is below this value"}
      - {name: mode, in: query, schema: {enum: [reliable]}}
      - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 4000}, description: "It has no effect. The snapshot does not wait, and readings follow as changes."}
      - {name: confidence, in: query, schema: {type: number, exclusiveMinimum: 0, exclusiveMaximum: 1, default: 0.9}, description: "A forecast with at least this probability is a predicted match"}
      - {name: reject_below, in: query, schema: {type: number, minimum: 0, maximum: 1, default: 0.1}, description: "A sensor with a lower probability is rejected. With 0 none is, and an unlikely sensor is unchecked, with its low probability."}
      - {name: max_age_s, in: query, schema: {type: integer, minimum: 1, maximum: 31536000}, description: "How soon a change must be noticed: each sensor is read at least this often, or else is unchecked. The kind's by default. One that the budgets cannot meet is refused."}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}, description: "A watch with more sensors in scope is refused, or ended"}
      - {name: in_s, in: query, schema: {type: number, minimum: 0, maximum: 3600}, description: "Labels are always for this many seconds after the present. It cannot be combined with `at`."}
      - {name: at, in: query, schema: {type: string, format: date-time}, description: "Labels are for this time in the next hour. The watch ends once it has passed."}
      - {name: fields, in: query, schema: {type: string}, description: "The members of each row, as in a search"}
      - {name: rejected, in: query, schema: {enum: [list, places, count], default: list}, description: "count leaves the rejected sensors out of the snapshot, but not out of changes. places gives them their lat and lon."}
      - {name: where, in: query, schema: {type: string}, description: "Only sensors with these attributes, as in a search"}
      - {name: demand, in: query, schema: {enum: [usual, none], default: usual}, description: "With none, it causes no read, now or later, and so never waits."}
    get:
      tags: [Search]
      operationId: watch
      summary: Be told of changes to a reliable search
      description: >-
        A stream of server-sent events, each with one line of JSON. First comes `snapshot`, an Answer.
        Then `change`, a WatchChange, lists the sensors whose label, reading or place has changed.
        `status`, a WatchStatus, comes at least every 5 s. Changes may go unnoticed while it says `complete: false`, or if no event comes for 6 s.
        `end`, a Problem, says why the server has ended the watch. To carry on, start it again on any server. No row is ever a verified match.
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: The stream of events, content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      tags: [Search]
      operationId: watchShape
      summary: Be told of changes in a polygon, or along a route
      description: The same watch, with its area in the body. It refuses `lat`, `lon`, `radius` and `bbox`.
      security: [{}, {key: []}, {operator: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SearchShape"}}}
      responses:
        "200": {description: The stream of events, content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tiles/{z}/{x}/{y}.mvt:
    parameters:
      - {name: z, in: path, required: true, example: 0, schema: {type: integer, minimum: 0, maximum: 22}, description: "The zoom"}
      - {name: x, in: path, required: true, example: 0, schema: {type: integer, minimum: 0}, description: "The column, from the antimeridian"}
      - {name: "y", in: path, required: true, example: 0, schema: {type: integer, minimum: 0}, description: "The row, from the north"}
    get:
      tags: [Search]
      operationId: tile
      summary: A search as a vector tile, for a map
      description: >-
        The layer `cells` has 32 by 32 squares, each with `in_scope`, `predicted_match`, `unchecked`, `rejected`, `expected_matches` and the mean `probability`.
        A tile with up to 800 sensors also has the layer `sensors`, with each one's `id`, `label` and `probability`. `probability` is left out where none is known.
        A tile causes no read, verifies nothing, has under 200 kB and may be up to 10 s old. One that could lack sensors is a 503.
      security: [{}, {key: []}, {operator: []}]
      parameters:
        - {name: kind, in: query, required: true, example: bike-dock, schema: {type: string}, description: "Such as parking-bay, bike-dock, air-monitor or river-gauge"}
        - {name: gte, in: query, example: 5, schema: {type: number}, description: "A match has at least this value"}
        - {name: gt, in: query, schema: {type: number}, description: "A match is above this value"}
        - {name: lte, in: query, schema: {type: number}, description: "A match has at most this value"}
        - {name: lt, in: query, schema: {type: number}, description: "A match is below this value"}
        - {name: in_s, in: query, schema: {type: number, minimum: 0, maximum: 3600}, description: "Asks about this many seconds from now"}
        - {name: at, in: query, schema: {type: string, format: date-time}, description: "Asks about this time in the next hour"}
        - {name: confidence, in: query, schema: {type: number, exclusiveMinimum: 0, exclusiveMaximum: 1, default: 0.9}, description: "A forecast with at least this probability is a predicted match"}
        - {name: reject_below, in: query, schema: {type: number, minimum: 0, maximum: 1, default: 0.1}, description: "A sensor with a lower probability is rejected. With 0 none is, and an unlikely sensor is unchecked, with its low probability."}
        - {name: max_age_s, in: query, schema: {type: integer, minimum: 1, maximum: 31536000}, description: "A sensor whose last reading is older is unchecked. The kind's by default."}
        - {name: where, in: query, schema: {type: string}, description: "Only sensors with these attributes, as in a search"}
      responses:
        "200": {description: "The tile, which is empty if it has no sensors", content: {application/vnd.mapbox-vector-tile: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tickets:
    post:
      operationId: takeTicket
      tags: [Sensors]
      summary: Take a ticket, which fixes a write's place among all writes
      description: Send it in the write's Harbinger-Ticket header. Taking one changes nothing, and it need not be used.
      parameters:
        - {name: count, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [ticket]
                properties:
                  ticket: {type: string}
                  more: {type: array, items: {type: string}, description: "With a count above 1: the later tickets, in order."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors:
    get:
      operationId: listSensors
      tags: [Sensors]
      summary: List sensors, a page at a time
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: "The last page's next_cursor"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}, description: "How many sensors to look at"}
        - {name: models, in: query, schema: {type: boolean}, description: "Include each sensor's model"}
        - {name: min_misses, in: query, schema: {type: integer}, description: "Only sensors with this many unanswered contacts in a row"}
        - {name: stuck, in: query, schema: {type: boolean}, description: "Only stuck sensors"}
        - {name: part, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "Which of the parts; repeat it for each page"}
        - {name: parts, in: query, schema: {type: integer, minimum: 1, maximum: 1024, default: 1}, description: "Divides the listing, to be read in parallel"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SensorPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putSensors
      tags: [Sensors]
      summary: Register many sensors
      description: An array of sensors with their ids, or one on each line. A refused row does not stop the others.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: dry_run, in: query, schema: {type: boolean}, description: "Report, but change nothing"}
        - {name: same_gateway, in: query, schema: {type: boolean}, description: "Refuse a row whose id belongs to another gateway's sensor"}
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/SensorInput"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/SensorInput"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkReport"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/readings:
    get:
      operationId: readFeed
      tags: [Sensors]
      summary: Read the feed of every saved reading
      description: >-
        One page of readings, one on each line. Each sensor's come in order of `seq`, and repeat only for a caller that goes back to an earlier cursor.
        It causes no read. A key must have been made with `feed`. It gets a 409 until an upgrade from 0.4.0 is finalized.
      security: [{key: []}, {operator: []}]
      parameters:
        - {name: kind, in: query, schema: {type: string}, description: "Only this kind. A cursor keeps the choice that it was made with."}
        - {name: after, in: query, schema: {type: string}, description: "The last page's Harbinger-Cursor, or `now`. Without it, the feed starts at the oldest reading that is kept."}
        - {name: wait_s, in: query, schema: {type: number, minimum: 0, maximum: 60, default: 0}, description: How long to wait for a reading if there is none}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
      responses:
        "200":
          description: OK
          headers:
            Harbinger-Cursor: {schema: {type: string}, description: "The next request's `after`, on any server"}
            Harbinger-More: {schema: {type: boolean}, description: False if the reader has been given all that was in the feed when it asked}
          content: {application/jsonl: {schema: {$ref: "#/components/schemas/FeedReading"}}}
        "410":
          description: Readings that follow the cursor may be missing.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/FeedGap"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: pushReadings
      tags: [Sensors]
      summary: Push readings that sensors took by themselves
      description: >-
        An array of readings, or one on each line. A refused one does not stop the others. The report counts a reading as `created` if it was its
        sensor's newest, and as `unchanged` if it was a repeat or came late. Readings may be sent in any order and any number of times.
        They cost no budget, and never verify. A key must have been made with `push`, and serves only that gateway's sensors.
      parameters: [{$ref: "#/components/parameters/source"}]
      security: [{key: []}, {operator: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PushedReading"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/PushedReading"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkReport"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/readings/coverage:
    post:
      operationId: stateCoverage
      tags: [Sensors]
      summary: Say that a source has missed none of its sensors' messages
      description: >-
        The silence of a sensor with `heartbeat_s` is evidence only while the source of its last push has stated this up to the last 30 s. Send it every 5 s.
        It is kept only in memory. It gets a 409 until an upgrade from 0.4.0 is finalized.
      parameters: [{$ref: "#/components/parameters/source"}]
      security: [{key: []}, {operator: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Coverage"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/CoverageTaken"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/readings/sensors:
    post:
      operationId: listSourceSensors
      tags: [Sensors]
      summary: List the ids of the sensors that a source pushes for
      description: A page may be empty although others follow.
      security: [{key: []}, {operator: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SourceListing"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SourceSensors"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensor-lookups:
    post:
      operationId: lookUpSensors
      tags: [Sensors]
      summary: Read many sensors by id
      parameters:
        - {name: models, in: query, schema: {type: boolean}, description: "Include each sensor's model"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Ids"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SensorPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getSensor
      tags: [Sensors]
      summary: Read a sensor, its last reading and its budget
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/SensorState"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putSensor
      tags: [Sensors]
      summary: Register, change or move a sensor
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SensorInput"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeSensor
      tags: [Sensors]
      summary: Pause a sensor, or change its budget
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SensorChange"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSensor
      tags: [Sensors]
      summary: Remove a sensor
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/read-cap:
    parameters: [{$ref: "#/components/parameters/id"}]
    delete:
      operationId: clearReadCap
      tags: [Sensors]
      summary: Give a sensor that an earlier release may have armed its whole budget back
      description: Restart its device first, so that it forgets its arms.
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/contacts:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: listContacts
      tags: [Sensors]
      summary: List a sensor's contacts in the past hour, and why each was made
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PastHour"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/estimate:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getEstimate
      tags: [Sensors]
      summary: What a sensor probably reads now or at a later time
      description: It contacts no sensor. With a range, it gives that range's probability too.
      security: [{}, {key: []}, {operator: []}]
      parameters:
        - {name: gte, in: query, schema: {type: number}}
        - {name: gt, in: query, schema: {type: number}}
        - {name: lte, in: query, schema: {type: number}}
        - {name: lt, in: query, schema: {type: number}}
        - {name: in_s, in: query, schema: {type: number, minimum: 0, maximum: 3600}, description: "Asks about this many seconds later. It cannot be combined with `at`."}
        - {name: at, in: query, schema: {type: string, format: date-time}, description: "Asks about a time in the next hour. One that is over 5 s past is refused."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Estimate"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/model:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getModel
      tags: [Models]
      summary: Read a sensor's model
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Model"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putModel
      tags: [Models]
      summary: Upload a sensor's model
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Model"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/models:
    post:
      operationId: putModels
      tags: [Models]
      summary: Upload many sensors' models
      description: An array of models with their sensors' ids, or one on each line.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Model"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/Model"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkReport"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kinds/{kind}/model:
    parameters: [{$ref: "#/components/parameters/kind"}]
    get:
      operationId: getKindModel
      tags: [Models]
      summary: Read the model that a kind's sensors share
      parameters:
        - {name: learnt, in: query, schema: {type: boolean}, description: "Include what the cluster has learnt from readings, for a backup"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Model"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putKindModel
      tags: [Models]
      summary: Upload the model that a kind's sensors share
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Model"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kinds:
    get:
      operationId: listKinds
      tags: [Kinds and gateways]
      summary: List the kinds
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Kinds"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kinds/{kind}:
    parameters: [{$ref: "#/components/parameters/kind"}]
    get:
      operationId: getKind
      tags: [Kinds and gateways]
      summary: Read a kind
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Kind"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putKind
      tags: [Kinds and gateways]
      summary: Add a kind, or change anything but its family
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Kind"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Kind"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeKind
      tags: [Kinds and gateways]
      summary: Change some of a kind's fields
      description: A narrower range forgets the readings outside it.
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: {unit: {type: string}, min: {type: number}, max: {type: number}, max_age_s: {type: integer}, fault_codes: {type: array, items: {type: number}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Kind"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteKind
      tags: [Kinds and gateways]
      summary: Delete a kind that has no sensors
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kinds/{kind}/expected:
    parameters: [{$ref: "#/components/parameters/kind"}]
    post:
      operationId: expectSensors
      tags: [Kinds and gateways]
      summary: Divide a kind's shards ahead of a bulk load
      description: The load is then quicker, and disturbs queries less. `import` and `restore` do this.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sensors, lats, lons]
              properties:
                sensors: {type: integer, description: "How many will be registered"}
                lats: {type: array, maxItems: 20000, items: {type: number}, description: "With lons, a uniform sample of their places"}
                lons: {type: array, maxItems: 20000, items: {type: number}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {shards: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways:
    get:
      operationId: listGateways
      tags: [Kinds and gateways]
      summary: List the gateways
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Gateways"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putGateways
      tags: [Kinds and gateways]
      summary: Add or replace many gateways, all or none
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Gateway"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/Gateway"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getGateway
      tags: [Kinds and gateways]
      summary: Read a gateway
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Gateway"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putGateway
      tags: [Kinds and gateways]
      summary: Add or replace a gateway
      description: Without `paused`, a paused gateway stays paused.
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Gateway"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Gateway"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeGateway
      tags: [Kinds and gateways]
      summary: Pause a gateway, or change its capacity
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GatewayChange"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Gateway"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteGateway
      tags: [Kinds and gateways]
      summary: Remove a gateway that no sensor uses
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys:
    get:
      operationId: listKeys
      tags: [Access]
      summary: List apps' keys
      parameters:
        - {name: hashes, in: query, schema: {type: boolean}, description: "Add the hashes of the keys, of the token and of the ended secrets, for a backup. It is a 409 without a User-Agent header, or for a `harbinger` command that is older than the cluster."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Keys"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      operationId: putKey
      tags: [Access]
      summary: Create a key, or change its quota
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeyInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: revokeKey
      tags: [Access]
      summary: Revoke a key
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/key-confirmations:
    post:
      operationId: confirmKeys
      tags: [Access]
      summary: Turn keys on again after a forced recovery of the metadata
      description: That recovery may have lost a revocation, so every key gets a 503 until it is confirmed.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeyConfirmationInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyConfirmation"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/operator-token:
    put:
      operationId: replaceToken
      tags: [Access]
      summary: Replace the operator's token
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/operator-token/challenge:
    get:
      operationId: getTokenChallenge
      tags: [Access]
      summary: What `replace-token --credentials` must answer, when the token is lost
      security: []
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Challenge"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: getOverview
      tags: [Cluster]
      summary: The cluster's health and its count of contacts, for apps
      security: [{}, {key: []}, {operator: []}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    post:
      operationId: createCluster
      tags: [Cluster]
      summary: Create a cluster of this server and its seeds
      description: >-
        Send it once, to one server, with the token in that server's `operator.token`. It answers when the cluster can
        serve. It gets a 409 if the server or one of its seeds already belongs to a cluster, and a 503 if a seed is silent.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Created"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [Cluster]
      summary: Say what is wrong, and what to do
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/quality:
    get:
      operationId: getQuality
      tags: [Cluster]
      summary: Estimate how right each kind's answers are
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Quality"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/usage:
    get:
      operationId: getUsage
      tags: [Cluster]
      summary: Show the use of budgets, gateways and quotas
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/settings:
    get:
      operationId: getSettings
      tags: [Cluster]
      summary: Read the settings
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeSettings
      tags: [Cluster]
      summary: Change some settings
      parameters: [{$ref: "#/components/parameters/ticket"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/ifNoneMatch"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200": {description: OK, headers: {ETag: {$ref: "#/components/headers/ETag"}}, content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    patch:
      operationId: changeServer
      tags: [Cluster]
      summary: Start or call off moving every replica off a server
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Draining"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Draining"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeServer
      tags: [Cluster]
      summary: Forget a server that holds no replicas
      parameters: [{$ref: "#/components/parameters/ticket"}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/splits:
    post:
      operationId: splitShards
      tags: [Cluster]
      summary: Halve the busiest shards now
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SplitInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Split"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/recoveries:
    post:
      operationId: recover
      tags: [Cluster]
      summary: Go on without servers that are lost for good
      description: >-
        Stop them first. Writes that only they held are lost, and the affected budgets count as spent. Until it has
        finished, answers that touch a stuck shard are incomplete, and requests about the sensors of stuck groups wait. If the metadata
        is stuck, that holds for all of them. If it fails, send it again. With no lost
        servers, it also ends a wait after a power cut when the status says so, and then forces and loses nothing.
        Only groups that cannot elect a leader are forced. The metadata is forced only if most of all servers answer from their own
        data, and its other voters are no quorum. Otherwise the request changes nothing, and gets a 409 whose `parameter` is `rescue`.
        Forcing the metadata turns every key off until it is confirmed.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrades:
    post:
      operationId: finalizeUpgrade
      tags: [Cluster]
      summary: Finalize a rolling upgrade
      description: The cluster changes to the newest version that its servers speak, and none can go back to an older release. It is a 409 unless every server that is not down answers and speaks that version. It is safe to repeat.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups:
    post:
      operationId: beginBackup
      tags: [Cluster]
      summary: Begin a backup
      description: Call it before listing the sensors. It returns a mark, by which the cluster can later tell whether a sensor was added after the backup began.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BackupStart"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores:
    post:
      operationId: beginRestore
      tags: [Cluster]
      summary: Prepare for a backup to be loaded
      description: Every budget starts spent, and sequence numbers start above any that the old cluster can have reached.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/basis:
    get:
      operationId: getRestoreBasis
      tags: [Cluster]
      summary: What a backup, an export or a restore must know of the cluster
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreBasis"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/removed-caps:
    get:
      operationId: listRemovedCaps
      tags: [Cluster]
      summary: One page of the read caps that removed sensors have left, for a backup
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: "The last reply's `next_cursor`"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RemovedCaps"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/removed-caps:
    post:
      operationId: restoreRemovedCaps
      tags: [Cluster]
      summary: Give ids the read caps that they had left in a backup's cluster
      description: One on each line. An id that is not registered gets its cap when it is. It needs `POST /v1/restores` first.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/RemovedCap"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/RemovedCap"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/origin:
    post:
      operationId: noteBackup
      tags: [Cluster]
      summary: Say which backup of another cluster is about to be loaded
      description: Call it before `POST /v1/restores`. The basis then lists it, so that a take-over with a later backup can be refused.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LoadedBackup"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/end:
    post:
      operationId: endRestore
      tags: [Cluster]
      summary: End the restore
      description: Answers stay incomplete if sensors that a recovery lost are still missing, or if another backup's restore is unfinished.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: backup, in: query, schema: {type: string}, description: "A name for the backup, formed as an id. Its restore is under way until it is ended by that name, or abandoned."}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreEndInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RestoreEnd"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current:
    put:
      operationId: continueRestore
      tags: [Cluster]
      summary: Say that a restore is under way
      description: Until it ends, no answer is complete and new gateways start paused. `existed` says whether one was under way already, of that backup if one is named.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: backup, in: query, schema: {type: string}, description: "A name for the backup, formed as an id. Its restore is under way until it is ended by that name, or abandoned."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: abandonRestore
      tags: [Cluster]
      summary: Abandon the restore, and any sensors that a recovery lost
      description: With `backup`, only that backup's restore is given up.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: backup, in: query, schema: {type: string}, description: "A name for the backup, formed as an id. Its restore is under way until it is ended by that name, or abandoned."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/kinds/{kind}:
    put:
      operationId: restoreKind
      tags: [Cluster]
      summary: Replace a kind that has no sensors, in one step
      description: The new kind may have another family, and starts with no model. A kind that has sensors is left as it is, with a 409.
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/ticket"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Kind"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/keys:
    post:
      operationId: restoreKey
      tags: [Cluster]
      summary: Add a backup's key, unless its name is in use or it was revoked here
      description: "`saved` is 1 if the cluster then has that key, and otherwise 0. A key that can push is refused."
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreKeyInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/ended-secrets:
    post:
      operationId: endSecrets
      tags: [Cluster]
      summary: Take on the secrets that had ended in the cluster of a backup
      description: None of them is ever taken here, and a key that has one is revoked. It is a 409 if the operator's token is among them.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EndedSecretsInput"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/EndedSecrets"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/versions:
    post:
      operationId: leapVersions
      tags: [Cluster]
      summary: Give new versions to one page of the sensors that another cluster's backup lacked
      description: Go through the pages before ending the restore, which otherwise does it all in one request.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: cursor, in: query, schema: {type: string}, description: "The last reply's `next_cursor`"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NextPage"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/gateways:
    post:
      operationId: restoreGateways
      tags: [Cluster]
      summary: Add a backup's gateways that the cluster lacks, during a restore
      description: One on each line, all or none. Those that ran in the backup are then paused, even if the cluster had them already, unless `may_run` is set.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: may_run, in: query, schema: {type: boolean}, description: "No other cluster can be reading their sensors. Those that ran in the backup are added running, or resumed if only a restore paused them. One that is here already runs only if it answers this cluster."}
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Gateway"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/Gateway"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/RestoredGateways"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restores/current/sensors:
    post:
      operationId: restoreSensors
      tags: [Cluster]
      summary: Add a backup's sensors that are not registered
      description: One on each line, with its reading, misses and model. It needs `POST /v1/restores` first.
      parameters:
        - {$ref: "#/components/parameters/ticket"}
        - {name: own, in: query, schema: {type: boolean}, description: "The backup is of this very cluster. Registered sensors then take none of its fields, and its liabilities only if there has been a forced recovery."}
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/SensorState"}}}
          application/jsonl: {schema: {$ref: "#/components/schemas/SensorState"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/BulkReport"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: checkHealth
      tags: [Cluster]
      summary: Whether the process responds
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: checkReadiness
      tags: [Cluster]
      summary: Whether the server has joined its cluster, warmed up and got its votes back, is neither cut off from most others nor far shorter of CPU, and is not stopping
      security: []
      parameters:
        - {name: caught_up, in: query, schema: {type: boolean}, description: "Also require that every replica here is up to date, so that the next server may be restarted"}
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [Cluster]
      summary: This server's metrics, for Prometheus
      description: The manual's page on monitoring lists them.
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    operator: {type: http, scheme: bearer, description: The operator's token}
    key: {type: apiKey, in: header, name: X-Api-Key, description: "An app's key, one that pushes readings, or one that reads their feed"}
  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}, description: Any text of up to 128 bytes}
    kind: {name: kind, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    ticket: {name: Harbinger-Ticket, in: header, schema: {type: string}, description: "From POST /v1/tickets. Take one for each write, and send the same one with every retry. The write is refused with a 409 if one with a later ticket was saved first."}
    source: {name: Harbinger-Source, in: header, schema: {type: string}, description: "A name for the program that sends this. A coverage needs one, and vouches only for the pushes that came under it."}
    ifMatch: {name: If-Match, in: header, schema: {type: string}, description: "The write is refused with a 412 unless its target has one of these ETags, or with *, unless it exists."}
    ifNoneMatch: {name: If-None-Match, in: header, schema: {type: string}, description: "The write is refused with a 412 if its target has one of these ETags, or with *, if it exists."}
  headers:
    ETag: {schema: {type: string}, description: "For If-Match. A sensor's is its version in quotes, which its readings do not change."}
  responses:
    Problem:
      description: A refusal, in RFC 9457 form. 429 and 503 carry Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    SearchShape:
      type: object
      if: {required: [sensors]}
      then: {maxProperties: 1}
      else: {required: [intersects]}
      properties:
        sensors: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/AskedSensor"}, description: "In place of a shape, for a search by id. A watch does not take it."}
        intersects:
          type: object
          additionalProperties: true
          description: >-
            A GeoJSON Polygon, MultiPolygon or LineString of at most 10,000 points, or a Feature or collection that holds polygons or one line.
            Edges are straight in longitude and latitude. One that spans more than 180 degrees crosses the antimeridian.
        buffer_m: {type: number, minimum: 0, maximum: 100000, description: "How far from the geometry a sensor may be, in metres. A line needs more than 0."}
    Answer:
      type: object
      description: As GeoJSON it has `type` and `features` in place of `candidates`. One schema covers both, since a generated client has one type for a reply.
      required: [counts, expected_matches, complete, missing, next, sent_at]
      if: {required: [type]}
      then: {required: [features], not: {required: [candidates]}}
      else: {if: {required: [groups]}, then: {not: {required: [candidates]}}, else: {required: [candidates]}, not: {required: [features]}}
      properties:
        type: {const: FeatureCollection}
        features: {type: array, items: {$ref: "#/components/schemas/Feature"}}
        candidates: {type: array, items: {$ref: "#/components/schemas/Candidate"}, description: "The sensors that are not rejected. Only top and any put them in rank order."}
        rejected: {type: array, items: {$ref: "#/components/schemas/Rejected"}}
        groups: {type: array, items: {$ref: "#/components/schemas/SensorGroup"}, description: "For mode=groups, in place of candidates and rejected. The nearest comes first, or the likeliest in an area without distances. In GeoJSON each is the properties of a feature without an id, which this schema does not describe."}
        probability: {type: [number, "null"], minimum: 0, maximum: 1, description: "For a count with at_least: the chance of at least so many matches. It is null in the same cases as a group's."}
        counts: {$ref: "#/components/schemas/Counts"}
        expected_matches: {type: number, description: "The sum of the probabilities behind the counts"}
        complete: {type: boolean, description: "False if a shard could not confirm that it was current, or gave no answer. Later pages of that listing are then incomplete too."}
        missing: {type: array, items: {type: array, items: {type: number}}, description: "Boxes (west, south, east, north) for which no current replica answered"}
        next: {type: [string, "null"], description: "The next page's path and query"}
        counted_for_ms: {type: integer, description: "How long the verified matches in the counts last that no row gives a time for, counted from when the request reached the server. Absent if there are none."}
        warnings: {type: array, items: {type: string}, description: "On a first page, one for each attribute that the search names and no sensor of its kind in its area has"}
        unknown: {type: array, items: {type: string}, description: "For a search by id: the ids that no sensor has"}
        page_rows: {type: integer, description: "On one page of several, how many rows it lists"}
        forecast_for: {type: string, format: date-time, description: "Only with in_s or at: the time that the probabilities are for. Every page has the first page's. Nothing is then verified."}
        sent_at: {type: string, format: date-time}
    AskedSensor:
      type: object
      description: One sensor of a search by id. Without any end of a range it takes the address's range, and without a time the address's time.
      required: [id]
      additionalProperties: false
      properties:
        id: {type: string}
        gte: {type: number, description: "Written by hand, any of the four ends may be a text such as @warning_m"}
        gt: {type: number}
        lte: {type: number}
        lt: {type: number}
        in_s: {type: number, minimum: 0, maximum: 3600}
        at: {type: string, format: date-time}
    SensorGroup:
      type: object
      description: The sensors in scope that have one value of the group_by attribute
      required: [key, probability, expected_matches, counts, complete, lat, lon, best]
      properties:
        key: {type: [string, "null"], description: "That value. Null for the sensors that lack the attribute."}
        probability: {type: [number, "null"], minimum: 0, maximum: 1, description: "The chance that at least at_least of them match. One with no evidence counts as no match. Null if such sensors could turn an unlikely result into a likely one, or if too few have any evidence."}
        expected_matches: {type: number}
        counts: {$ref: "#/components/schemas/Counts"}
        complete: {type: boolean, description: "False whenever the answer is incomplete, since any group may have sensors in a missing part"}
        lat: {type: number, description: "Of its most central sensor"}
        lon: {type: number}
        distance_m: {type: number, description: "Only for a circle"}
        along_m: {type: number, description: "Only for a route"}
        best: {$ref: "#/components/schemas/Candidate"}
    WatchChange:
      type: object
      required: [candidates, rejected, left]
      properties:
        candidates: {type: array, items: {$ref: "#/components/schemas/Candidate"}, description: "Each replaces what was known of its sensor"}
        rejected: {type: array, items: {$ref: "#/components/schemas/Rejected"}}
        left: {type: array, items: {type: string}, description: "The ids that are no longer in scope"}
    WatchStatus:
      type: object
      required: [complete, missing, counts, sent_at]
      properties:
        complete: {type: boolean, description: "False while changes in some of the area are not being noticed"}
        skipped: {const: true, description: "Present if a label may have changed and changed back unseen. complete is then false, and another status follows at once."}
        missing: {type: array, items: {type: array, items: {type: number}}, description: "Boxes (west, south, east, north) around those parts"}
        counts: {$ref: "#/components/schemas/Counts"}
        sent_at: {type: string, format: date-time}
    Feature:
      type: object
      required: [type, id, geometry, properties]
      properties:
        type: {const: Feature}
        id: {type: string}
        geometry: {$ref: "#/components/schemas/Point"}
        properties: {$ref: "#/components/schemas/Candidate"}
    Point:
      type: object
      required: [type, coordinates]
      properties:
        type: {const: Point}
        coordinates: {type: array, items: {type: number}, description: "Longitude, then latitude"}
    Candidate:
      type: object
      required: [id]
      properties:
        id: {type: string}
        label: {enum: [verified-match, predicted-match, unchecked, rejected], description: "Only a group's best row can be rejected. A sensor is unchecked, however sure its forecast is, after two misses in a row, while stuck, and when unread for max_age_s"}
        reason: {enum: [budget, gateway-busy, no-reply, not-waited, not-worth-a-read, no-model, shard-unavailable, asleep], description: "Why an unchecked sensor was not read. `budget` includes the few seconds of rest after each read, an app's spent allowance of reads, and a paused sensor. A paused gateway gives no-reply. In a complete answer, shard-unavailable means that the shard could not start a read just then."}
        verified_for_ms: {type: integer, description: "How long it stays verified, counted from when the request reached the server. It passes 5000 if the search waited for the reading."}
        probability: {type: [number, "null"], minimum: 0, maximum: 1, description: "The forecast probability of a match, from 0.0001 to 0.9999, rounded down to four places. It is 0 if the sensor is out of service, and null if there is no evidence. A verified entry has one to fall back on."}
        age_s: {type: integer, description: "The age of the newest reading behind the forecast, imported history included."}
        lat: {type: number, description: "Absent in GeoJSON"}
        lon: {type: number, description: "Absent in GeoJSON"}
        distance_m: {type: number, description: "Only for a circle"}
        along_m: {type: number, description: "Only for a route: how far along it the point nearest to the sensor is"}
        name: {type: string, description: "Only if `fields` names it"}
        attributes: {type: object, additionalProperties: {type: string}, description: "Only if `fields` names it"}
        reading: {$ref: "#/components/schemas/Reading"}
        expected: {type: [number, "null"], description: "Only if `fields` names it: the value to expect, as in an Estimate. Null if the sensor is out of service or has no evidence."}
        low: {type: [number, "null"], description: "Only if `fields` names it: the lower end of a 90% interval"}
        high: {type: [number, "null"], description: "Only if `fields` names it: the upper end of that interval"}
    Rejected:
      type: object
      required: [id]
      properties:
        id: {type: string}
        probability: {type: [number, "null"], minimum: 0, maximum: 1, description: "The forecast chance of a match; null if there is no evidence"}
        lat: {type: number, description: "Only if `fields` names it, or with rejected=places"}
        lon: {type: number, description: "Only if `fields` names it, or with rejected=places"}
        expected: {type: [number, "null"], description: "Only if `fields` names it: the value to expect, as in an Estimate. Null if the sensor is out of service or has no evidence."}
        low: {type: [number, "null"], description: "Only if `fields` names it: the lower end of a 90% interval"}
        high: {type: [number, "null"], description: "Only if `fields` names it: the upper end of that interval"}
    Reading:
      type: object
      required: [value, seq, taken_at]
      properties:
        value: {type: number}
        seq: {type: integer, format: int64, description: "The sequence number, which is higher for each later reading of the sensor"}
        taken_at: {type: string, format: date-time}
    Counts:
      type: object
      description: The whole scope as of the first page. For top and any, only the sensors listed.
      required: [in_scope, verified_match, predicted_match, unchecked, rejected]
      properties:
        in_scope: {type: integer}
        verified_match: {type: integer}
        predicted_match: {type: integer}
        unchecked: {type: integer}
        rejected: {type: integer}
    SensorInput:
      type: object
      description: An optional field that is left out keeps its registered value. A sensor's GET can be sent back as it is.
      required: [kind, lat, lon]
      properties:
        id: {type: [string, integer], description: "Required in bulk"}
        kind: {type: string}
        gateway: {type: [string, integer], description: "Required unless reads_per_hour is 0. Left out or empty, the sensor has none."}
        lat: {type: number}
        lon: {type: number}
        name: {type: string, description: "Up to 256 bytes"}
        capacity: {type: integer, description: "The most that a count can reach; 0 if unknown. A count that is more than 10 above twice this is not taken as a reading."}
        reads_per_hour: {type: integer, minimum: 0, maximum: 30}
        paused: {type: boolean}
        out_of_service: {type: boolean, description: "It matches nothing, and is not read"}
        reports: {type: boolean, deprecated: true, description: "Releases up to 0.4.0 could ask such a sensor to report by itself, which is called arming it. Turning it on is refused, and finalizing the upgrade turns it off."}
        device: {type: [string, integer], description: "Names a battery that several sensors share; empty for none. A write is refused with 409 if their reads_per_hour, with those given up in the past hour, would add up to over 30. It cannot go with reports."}
        heartbeat_s: {type: integer, minimum: 0, maximum: 86400, description: "It pushes every change, and its value at least this often, so its silence is evidence while its source states its coverage. At least 10, or 0 for none. It needs a gateway."}
        reach: {enum: [always, on-wake], description: "With on-wake, it is read only just after its gateway has heard it wake, and no search waits for it"}
        reads_per_day: {type: integer, minimum: 0, maximum: 720, description: "The most contacts in any 24 hours, which are spread evenly. 0 for no daily limit."}
        attributes: {$ref: "#/components/schemas/Attributes", description: "These replace all of the sensor's attributes"}
        attribute_changes: {$ref: "#/components/schemas/Attributes", description: "These are merged into the sensor's attributes. An empty value removes its key."}
        same_sensor: {type: boolean, description: "If true, the write is refused if the id belongs to a sensor over 1 km away or of another kind"}
    Attributes:
      type: object
      description: At most 1,024 bytes in all, with 64 for a key and 255 for a value
      maxProperties: 32
      additionalProperties: {type: string}
    SensorChange:
      type: object
      properties:
        reads_per_hour: {type: integer, minimum: 0, maximum: 30}
        paused: {type: boolean}
        out_of_service: {type: boolean, description: "It matches nothing, and is not read"}
        reports: {type: boolean, deprecated: true, description: "Releases up to 0.4.0 could ask such a sensor to report by itself, which is called arming it. Turning it on is refused, and finalizing the upgrade turns it off."}
        device: {type: [string, integer], description: "Names a battery that several sensors share; empty for none. A write is refused with 409 if their reads_per_hour, with those given up in the past hour, would add up to over 30. It cannot go with reports."}
        heartbeat_s: {type: integer, minimum: 0, maximum: 86400, description: "It pushes every change, and its value at least this often, so its silence is evidence while its source states its coverage. At least 10, or 0 for none. It needs a gateway."}
        reach: {enum: [always, on-wake], description: "With on-wake, it is read only just after its gateway has heard it wake, and no search waits for it"}
        reads_per_day: {type: integer, minimum: 0, maximum: 720, description: "The most contacts in any 24 hours, which are spread evenly. 0 for no daily limit."}
        name: {type: string}
        attributes: {$ref: "#/components/schemas/Attributes", description: "These are merged into the sensor's attributes. An empty value removes its key."}
    SensorState:
      type: object
      required: [id, kind, gateway, lat, lon, name, capacity, reads_per_hour, paused, out_of_service, reports, attributes, version, reading, reads_left, misses, stuck, answered_out_of_service, model_version]
      properties:
        id: {type: string}
        kind: {type: string}
        gateway: {type: string}
        lat: {type: number}
        lon: {type: number}
        name: {type: string}
        capacity: {type: integer}
        reads_per_hour: {type: integer, minimum: 0, maximum: 30}
        paused: {type: boolean}
        out_of_service: {type: boolean, description: "It matches nothing, and is not read"}
        reports: {type: boolean, deprecated: true, description: "Releases up to 0.4.0 could ask such a sensor to report by itself, which is called arming it. Turning it on is refused, and finalizing the upgrade turns it off."}
        device: {type: string, description: "Only if it shares a battery with other sensors"}
        heartbeat_s: {type: integer, description: "Only if it has one"}
        reach: {enum: [on-wake], description: "Only if it sleeps"}
        reads_per_day: {type: integer, description: "Only if it has a daily limit"}
        attributes: {$ref: "#/components/schemas/Attributes"}
        version: {type: integer, format: int64}
        reading: {anyOf: [{$ref: "#/components/schemas/Reading"}, {type: "null"}]}
        reads_left: {type: integer, description: "Contacts that its budget allows right now"}
        budget_pending: {type: boolean, description: "Only if true, and only until an upgrade from 0.4.0 is finalized: reads_per_hour was lowered, and the sensor has yet to confirm that its arm for the old budget has ended. Until then its own reports may exceed the new one."}
        misses: {type: integer, description: "Unanswered contacts in a row"}
        stuck: {type: boolean, description: "It has kept to one value far longer than its habits allow, and is unchecked in answers"}
        liabilities:
          type: object
          description: What the arms of releases up to 0.4.0 still cost its budget. It is absent if there is nothing. A restore keeps it. Once the upgrade is finalized, only read_cap and debt_s are set.
          properties:
            read_cap: {type: [integer, "null"], description: "The most reads an hour, which leaves room for the reports of an arm that it may hold"}
            arm_budget: {type: integer, description: "The greater budget for which an arm that it may still hold was made, or 0"}
            abandoned_arms: {type: integer, description: "Arms that could not be cancelled"}
            offender: {type: boolean, description: "It has broken an arm, and gets no other"}
            debt_s: {type: integer, description: "How long until its budget is whole again, if that is longer than a restore would assume"}
            arm_endpoint: {type: [string, "null"], description: "A hash of the address, port and token under which its gateway arms it"}
            arm_boot: {type: [string, "null"], description: "The run of its gateway that sent an arm for which no such hash is known"}
        moved_at: {type: string, format: date-time, description: "No sample or history up to this time counts. It is there if the sensor has changed its place or kind, and a restore keeps it. A sensor that is first registered after a restore or a recovery has the time of that, until its first reading."}
        small_moves:
          type: object
          description: Only if its place has changed by under 10 m. Such moves add up, and a restore keeps them.
          required: [from_lat, from_lon, last_at]
          properties:
            from_lat: {type: number}
            from_lon: {type: number}
            last_at: {type: string, format: date-time}
            via: {type: array, items: {type: number}, maxItems: 32, description: "The latitude and longitude, in turn, of each place that it has had in between"}
        model_outdated: {type: boolean, description: "Only if true: its neighbours have shown a move since its last reading, which its model lacks. Once restored, it is unchecked until it is read."}
        answered_out_of_service: {type: boolean, description: "It has said so itself since its last reading, and matches nothing"}
        model_version: {type: integer}
        model: {type: string, contentEncoding: base64}
        order: {type: string, contentEncoding: base64, description: "Only with the model. A restore needs it to show a push that is still waiting, and to put later readings in order."}
    Coverage:
      type: object
      required: [since, through]
      properties:
        gateway: {type: string, description: "Required with the operator's token. A key names its own."}
        since: {type: string, format: date-time, description: "The source has listened without a break since then"}
        through: {type: string, format: date-time, description: "The cluster has acknowledged all that it heard up to then"}
        loss: {type: number, minimum: 0, maximum: 1, description: "The share of messages that the devices' own counters show to have been lost"}
        lag_s: {type: integer, minimum: 0, maximum: 600, description: "How far behind the source is when all is well, as a feed is between two copies"}
    SourceListing:
      type: object
      properties:
        gateway: {type: string, description: "Required with the operator's token. A key names its own."}
        cursor: {type: string, description: "The last page's next_cursor"}
    SourceSensors:
      type: object
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}}
        next_cursor: {type: [string, "null"]}
    CoverageTaken:
      type: object
      required: [gateway, current]
      properties:
        gateway: {type: string}
        current: {type: boolean, description: "False if `through` is over 30 s and `lag_s` ago, so that no silence counts"}
    Estimate:
      type: object
      description: The numbers are null if nothing has been read or imported.
      required: [id, kind, unit, expected, low, high, coverage, age_s, probability, doubt]
      properties:
        id: {type: string}
        kind: {type: string}
        unit: {type: string}
        expected: {type: [number, "null"], description: "The value to expect. For two states, it is the probability of 1."}
        low: {type: [number, "null"]}
        high: {type: [number, "null"]}
        coverage: {type: number, description: "The least chance that the value is from low to high"}
        age_s: {type: [integer, "null"], description: "The age of its newest reading, imported history included"}
        probability: {type: [number, "null"], description: "The probability that the value is in the range, if one was given"}
        doubt: {enum: [out-of-service, no-evidence, silent, stuck, old-evidence, null], description: "Why a search would not go by this forecast"}
        silence: {enum: [source-unheard, awaits-push, heartbeat-overdue, counts], description: "Only with heartbeat_s: whether its silence is evidence now, or why not"}
        message_loss: {type: number, description: "Only with heartbeat_s: the share of its messages that are taken to be lost"}
        forecast_for: {type: [string, "null"], format: date-time, description: "The later time that was asked about"}
    SensorPage:
      type: object
      description: A page before the last may be empty.
      required: [sensors, next_cursor]
      properties:
        sensors: {type: array, items: {$ref: "#/components/schemas/SensorState"}}
        next_cursor: {type: [string, "null"]}
        complete: {type: boolean, description: "False if sensors may be missing: a recovery has lost some, or a recovery or a restore is unfinished"}
    PastHour:
      type: object
      required: [contacts, complete, armed]
      properties:
        contacts: {type: array, items: {$ref: "#/components/schemas/Contact"}, description: "Oldest first. One stays listed for an hour after its outcome."}
        complete: {type: boolean, description: "False if some may be missing: records may have been lost, restarts leave a record's age in doubt, the sensor's shard did not answer, or it may be armed"}
        armed: {type: boolean, description: "It may hold an arm from an earlier release, whose reports are not listed."}
    Contact:
      type: object
      required: [seq, at, gateway, purpose, app, result, value]
      properties:
        seq: {type: integer, format: int64}
        at: {type: string, format: date-time}
        gateway: {type: string}
        purpose: {enum: [query, verify, ahead, audit, learn, sentinel, retry, renew, report]}
        app: {type: [string, "null"], description: "The key whose query first asked for it, or (anonymous) or (operator). Null if no query waited."}
        result: {enum: [reading, stale-reading, no-reply, out-of-service, unknown], description: "unknown if the probe is still out, or its outcome was lost"}
        value: {type: [number, "null"]}
    Ids:
      type: object
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}, maxItems: 10000}
    Written:
      type: object
      required: [id, change, version]
      properties:
        id: {type: string}
        change: {enum: [created, updated, unchanged]}
        version: {type: integer, format: int64}
    FeedReading:
      type: object
      required: [id, kind, seq, taken_at, value, source, status]
      properties:
        id: {type: string}
        kind: {type: string}
        seq: {type: [integer, "null"], format: int64, description: "The number that answers show it under. Null if it never was the sensor's reading."}
        taken_at: {type: string, format: date-time}
        value: {type: [number, "null"], description: Null if the sensor gave no usable value}
        source: {enum: [read, stored, push]}
        status: {enum: [ok, out-of-service, in-doubt], description: How the sensor stood once this was saved}
        late: {type: boolean, description: "Present if something later was already known"}
        corrects: {type: boolean, description: Present if it takes the place of an earlier line with the same taken_at}
    FeedGap:
      type: object
      required: [type, title, status, detail, gap, resume]
      properties:
        type: {type: string, description: "urn:harbinger:feed-gap"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        parameter: {type: string}
        gap:
          type: object
          required: [cause, until]
          properties:
            cause: {enum: [expired, lost, recovery, restore, other-cluster, kind-deleted]}
            from: {type: string, format: date-time, description: "Readings that were saved from about then may be missing. Absent if from any time."}
            until: {type: string, format: date-time}
        resume: {type: string, description: The cursor that goes on without them}
    PushedReading:
      type: object
      required: [id, taken_at]
      properties:
        id: {type: [string, integer]}
        value: {type: number, description: "Required unless the sensor is out of service, state or unknown is given, or out_of_service is false beside an as_of"}
        state: {type: boolean, description: "In place of a value of 1 or 0. It is refused unless the kind has two states."}
        out_of_service: {type: boolean}
        unknown: {type: boolean, description: "In place of a value: the sensor said something that gives none. It is unchecked until it gives a value from this time or later."}
        taken_at: {type: string, format: date-time, description: "At most 5 s ahead, and a year back. A repeat must give the same."}
        taken_until: {type: string, format: date-time, description: "If the time is not exact: the latest at which it can have been taken. taken_at is then the earliest."}
        as_of: {type: string, format: date-time, description: "When the source held this to be the sensor's newest reading. With a later one, a line corrects a value, or with out_of_service false ends an out-of-service, and keeps its taken_at."}
    BulkReport:
      type: object
      required: [created, updated, unchanged, refused]
      properties:
        created: {type: integer}
        updated: {type: integer}
        unchanged: {type: integer}
        refused: {type: array, items: {$ref: "#/components/schemas/RefusedLine"}}
    RefusedLine:
      type: object
      required: [line, id, parameter, detail]
      properties:
        line: {type: integer, description: "Counted from 1"}
        id: {type: [string, "null"]}
        parameter: {type: [string, "null"]}
        detail: {type: string}
    Removal:
      type: object
      required: [existed]
      properties:
        existed: {type: boolean}
    Saved:
      type: object
      required: [saved]
      properties:
        saved: {type: integer, description: "How many things were saved"}
    Model:
      type: object
      required: [model]
      properties:
        id: {type: string, description: "Required in bulk"}
        model: {type: string, contentEncoding: base64}
        version: {type: integer, description: "Ignored in an upload"}
    Kind:
      type: object
      required: [unit, family, min, max]
      properties:
        name: {type: string}
        unit: {type: string}
        family: {enum: [two-state, count, continuous]}
        min: {type: number, description: "A reading outside min to max counts as no reply"}
        max: {type: number}
        max_age_s: {type: [integer, "null"], minimum: 1, maximum: 31536000, description: "How old a sensor's last reading may be, for it to be predicted or rejected. The default is 900 for rivers, 1800 for air, 7200 for bays and otherwise 3600, raised in proportion by a slower quality_poll_s. A reply has the one in force."}
        fault_codes: {type: array, maxItems: 32, items: {type: number}, description: "Values in the range that count as no reply. Leave it out for the usual ones, such as -99 and 9999."}
    Kinds:
      type: object
      required: [kinds]
      properties:
        kinds: {type: array, items: {$ref: "#/components/schemas/Kind"}}
    Gateway:
      type: object
      properties:
        id: {type: string, description: "Required in bulk"}
        address: {type: string, description: "host:port. Left out or empty for a source that only pushes readings."}
        reads_per_s: {type: number, description: "How many reads a second it can relay. Required with an address."}
        paused: {type: boolean}
        silent: {type: boolean, description: "Only in the list: it has sensors, and does not answer"}
    GatewayChange:
      type: object
      properties:
        reads_per_s: {type: number}
        paused: {type: boolean}
    Gateways:
      type: object
      required: [gateways]
      properties:
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
    KeyInput:
      type: object
      properties:
        queries_per_s: {type: number, description: "The key's quota on each server. Required, unless the key pushes."}
        push: {type: string, description: "The gateway for whose sensors it may push readings. On an existing key, a change needs new_secret."}
        feed: {type: boolean, description: "Whether it may read the feed of readings. An existing key gets it only with new_secret."}
        new_secret: {type: boolean, description: "Replace the secret of an existing key"}
        proposed_secret: {type: string, minLength: 32, maxLength: 256, description: "A random secret, in case one is made. A repeat with the same one shows it again."}
        secret_hash: {type: string, description: "Keep the secret that has this hash. One that was ever revoked or replaced gets a 409, as it does in proposed_secret."}
    Key:
      type: object
      required: [name, queries_per_s]
      properties:
        name: {type: string}
        queries_per_s: {type: number}
        push: {type: string}
        feed: {type: boolean}
        secret_hash: {type: string}
        secret: {type: string, description: "Shown once, when it is made"}
        "off": {type: boolean, description: "Present while it waits to be confirmed after a forced recovery"}
    Keys:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        token_hash: {type: string, description: "That of the operator's token"}
        ended_hashes: {type: array, items: {type: string}, description: "Those of every key and token that was revoked or replaced"}
    KeyConfirmationInput:
      type: object
      properties:
        names: {type: array, items: {type: string}, description: "Give this or all, and not both"}
        all: {type: boolean}
    KeyConfirmation:
      type: object
      required: [confirmed]
      properties:
        confirmed: {type: array, items: {type: string}, description: "The names of the keys that were off"}
    EndedSecretsInput:
      type: object
      required: [hashes]
      properties:
        hashes: {type: array, maxItems: 500, items: {type: string}}
    EndedSecrets:
      type: object
      required: [revoked]
      properties:
        revoked: {type: array, items: {type: string}, description: "The names of the keys that had one of them"}
    RestoredGateways:
      type: object
      required: [saved, silent]
      properties:
        saved: {type: integer}
        silent: {type: array, items: {type: string}, description: "The ids of those that are paused only because they do not answer this cluster"}
    Challenge:
      type: object
      required: [challenge]
      properties:
        challenge: {type: string, description: "Changes with the token, and is of no use without the servers' private key"}
    Token:
      type: object
      required: [token]
      properties:
        token: {type: string, minLength: 32, maxLength: 256}
    Created:
      type: object
      required: [created]
      properties:
        created: {type: boolean}
    Overview:
      type: object
      required: [health, sensors, poll_s, servers]
      properties:
        health: {enum: [healthy, degraded, impaired]}
        sensors: {type: integer}
        poll_s: {type: number, description: "Answers aim to be as good as polling this often"}
        servers: {type: array, items: {$ref: "#/components/schemas/ServerOverview"}}
        kinds: {type: array, items: {$ref: "#/components/schemas/Kind"}, description: "As this server last heard of them, so they are known without a majority too"}
        silent_gateways: {type: array, items: {type: string}, description: "Those with sensors that have stopped answering the servers"}
        paused_gateways: {type: integer}
        budget: {$ref: "#/components/schemas/BudgetUsage"}
        busiest_gateways: {type: array, maxItems: 5, items: {$ref: "#/components/schemas/GatewayUsage"}}
        quality: {type: array, items: {$ref: "#/components/schemas/RecentQuality"}}
    Usage:
      type: object
      description: A server keeps its counts in memory, so one that restarts counts from zero.
      properties:
        complete: {type: boolean, description: "False if a server did not answer, so that its counts are missing"}
        budget: {$ref: "#/components/schemas/BudgetUsage"}
        gateways: {type: array, items: {$ref: "#/components/schemas/GatewayUsage"}, description: Busiest first}
        apps: {type: array, items: {$ref: "#/components/schemas/AppUsage"}, description: Busiest first}
    BudgetUsage:
      type: object
      properties:
        reads_per_hour: {type: integer, format: int64, description: The sum of the sensors' budgets}
        contacts_last_hour: {type: integer, format: int64}
        whole_hour: {type: boolean, description: "False if a server is silent, or has started or left in the past hour. Every count of that hour may then be too low."}
        spent_sensors: {type: integer, description: Those whose budgets allow no read now}
        silent_sensors: {type: integer, description: Those that missed their last three contacts}
    GatewayUsage:
      type: object
      properties:
        id: {type: string}
        load: {type: number, description: "`contacts_per_s` as a share of the gateway's `reads_per_s`"}
        contacts_per_s: {type: number, description: Over the last minute or two}
        contacts_last_hour: {type: integer, format: int64}
        unanswered_last_hour: {type: integer, format: int64}
    AppUsage:
      type: object
      properties:
        name: {type: string, description: "Its key's name, or `(anonymous)`"}
        requests_per_s: {type: number, description: Over the last minute or two}
        requests_last_hour: {type: integer, format: int64, description: Refused ones included}
        over_quota_last_hour: {type: integer, format: int64}
        contacts_last_hour: {type: integer, format: int64, description: Those that its searches waited for}
    RecentQuality:
      type: object
      description: Estimates for the last ten minutes or so, as in QualityWindow
      required: [kind, missed, "false", poller_missed, poller_false, unchecked, meets_aim]
      properties:
        kind: {type: string}
        missed: {type: [number, "null"]}
        "false": {type: [number, "null"]}
        poller_missed: {type: [number, "null"]}
        poller_false: {type: [number, "null"]}
        unchecked: {type: [number, "null"]}
        meets_aim: {type: boolean}
    Quality:
      type: object
      required: [kinds]
      properties:
        kinds: {type: array, items: {$ref: "#/components/schemas/KindQuality"}}
    KindQuality:
      type: object
      required: [kind, sensors, day, recent, age_s, contacts_per_sensor_hour, meets_aim, warning]
      properties:
        kind: {type: string}
        sensors: {type: integer}
        day: {$ref: "#/components/schemas/QualityWindow"}
        recent: {$ref: "#/components/schemas/QualityWindow"}
        age_s: {type: [object, "null"], additionalProperties: {type: integer}, description: "p50, p90 and p99 of the readings under recent answers"}
        contacts_per_sensor_hour: {type: [number, "null"], description: "Over the day"}
        meets_aim: {type: boolean}
        warning: {type: [string, "null"], description: "How it misses its aim"}
    QualityWindow:
      type: object
      description: Estimates as fractions, null where nothing is known. Silent sensors are left out.
      required: [seconds, queries, missed, "false", poller_missed, poller_false, unchecked, calibration_error, surprise]
      properties:
        seconds: {type: integer}
        queries: {type: integer, description: "A burst of nearly identical queries counts as a few"}
        missed: {type: [number, "null"], description: "The share of true matches that answers left out"}
        "false": {type: [number, "null"], description: "The share of reported matches that were not true"}
        poller_missed: {type: [number, "null"], description: "The same for polling every quality_poll_s"}
        poller_false: {type: [number, "null"]}
        unchecked: {type: [number, "null"]}
        calibration_error: {type: [number, "null"], description: "The gap between stated and observed match rates"}
        surprise: {type: [number, "null"], description: "Readings that contradicted their forecast, over how many should have"}
    ServerOverview:
      type: object
      required: [name, state, up_ms, contacts]
      properties:
        name: {type: string}
        state: {enum: [up, draining, drained, down]}
        up_ms: {type: integer, description: "Since it started; 0 if it did not answer"}
        contacts: {type: object, additionalProperties: {type: integer}, description: "Since it started, by purpose; empty if it did not answer"}
    Status:
      type: object
      required: [health, sensors, cluster_version, newest_version, servers, groups, problems, silent_gateways, warnings]
      properties:
        health: {enum: [healthy, degraded, impaired]}
        sensors: {type: integer}
        cluster_version: {type: integer, description: "The version of the servers' protocol and stored data that is in use"}
        newest_version: {type: integer, description: "The newest that every server which answered speaks. If it is higher, an upgrade can be finalized."}
        servers: {type: array, items: {$ref: "#/components/schemas/ServerStatus"}}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        problems: {type: array, items: {$ref: "#/components/schemas/Finding"}, description: "Worst first"}
        warnings: {type: array, items: {type: string}, description: "Kinds whose answers miss their aim. They leave the health alone."}
        silent_gateways: {type: array, items: {type: string}}
        stopped_sources: {type: array, items: {type: string}, description: "The gateways at which no sensor of some kind has pushed for that kind's max_age_s. An empty name stands for sensors with no gateway."}
    ServerStatus:
      type: object
      required: [name, url, zone, state, replicas, leaders, sensors, release, versions]
      properties:
        name: {type: string}
        url: {type: string}
        zone: {type: string}
        state: {enum: [up, draining, drained, down]}
        replicas: {type: integer}
        leaders: {type: integer}
        sensors: {type: integer}
        release: {type: string, description: "Empty if it did not answer"}
        versions: {type: string, description: "The cluster versions that it speaks, such as 7-8. Empty if it did not answer."}
    Upgrade:
      type: object
      required: [previous_version, version, down]
      properties:
        previous_version: {type: integer}
        version: {type: integer}
        down: {type: array, items: {type: string}, description: "The servers that were not asked. They can return only with a release that speaks the version."}
    GroupStatus:
      type: object
      required: [id, holds, leader, members, copies, sensors, queries_per_s]
      properties:
        id: {type: integer}
        holds: {type: string, description: "`map` for the cluster metadata, `directory`, or a shard's kind"}
        leader: {type: string, description: "Empty if it has none"}
        members: {type: array, items: {type: string}}
        copies: {type: integer, description: "Replicas that are up to date"}
        sensors: {type: integer}
        queries_per_s: {type: number}
    Finding:
      type: object
      required: [severity, what, action]
      properties:
        severity: {enum: [healthy, degraded, impaired]}
        what: {type: string}
        action: {type: string}
    Settings:
      type: object
      properties:
        shard_sensors: {type: integer, description: "The usual size of a shard"}
        shard_queries_per_s: {type: number, description: "The lasting load at which a shard is halved"}
        quality_poll_s: {type: number, description: "Answers should be as good as polling this often"}
        anonymous_queries_per_s: {type: number, description: "Shared by requests without a key, on each server; 0 refuses them"}
        replicas: {type: integer, enum: [3, 5], description: "The most copies of each shard. Five outlive two failures at once, and three take less heap."}
        metadata_replicas: {type: integer, enum: [3, 5], description: "The same for the metadata and the directory"}
        feed_hours: {type: integer, minimum: 1, maximum: 720, description: How long the feed keeps a reading}
        feed_shard_mb: {type: integer, minimum: 1, maximum: 1000, description: "The most that the feed keeps for each shard, and more in proportion above 25,000 sensors"}
        dead_after_s: {type: integer, description: "How long a server may be silent before its replicas are rebuilt"}
        app_reads_per_hour: {type: number, description: "How many reads an hour one app's ordinary searches may cause for each sensor, averaged over 2,000 to 4,000 neighbours. An app can also save up 30 reads for each sensor. It ranges from 0.1 to 30, and 30 limits no app."}
    Draining:
      type: object
      required: [draining]
      properties:
        draining: {type: boolean}
    SplitInput:
      type: object
      properties:
        count: {type: integer, default: 1}
    Split:
      type: object
      required: [split]
      properties:
        split: {type: integer}
    RecoveryInput:
      type: object
      required: [lost_servers]
      properties:
        lost_servers: {type: array, items: {type: string}}
    Recovery:
      type: object
      required: [done]
      properties:
        done: {type: array, items: {type: string}}
    RestoreBasis:
      type: object
      required: [cluster, epoch, incomplete, kinds_with_max_age]
      properties:
        cluster: {type: string, description: "Its id; empty if a release without ids created it"}
        epoch: {type: integer, description: "Rises with each forced recovery"}
        incomplete: {type: boolean, description: "A restore or a recovery is unfinished, or sensors are known to be missing"}
        kinds_with_max_age: {type: array, items: {type: string}, description: "Those whose max_age_s is not the default"}
        credentials: {type: string, description: "The id of the credentials that its servers run on"}
        generation: {type: string, description: "As in the header Harbinger-Generation"}
        last_ticket: {type: integer, format: int64, description: "No write of this epoch has had a higher ticket"}
        loaded_backups: {type: [array, "null"], items: {$ref: "#/components/schemas/LoadedBackup"}, description: "The first 16 backups of other clusters that it has restored; null until the upgrade to 0.6.0 is finalized"}
        took_over: {type: [boolean, "null"], description: "Whether it has taken the place of another cluster; null likewise"}
    LoadedBackup:
      type: object
      required: [name, epoch, last_ticket]
      properties:
        name: {type: string, description: "As in the parameter `backup`; empty for whatever was restored before the list was kept"}
        cluster: {type: string, description: "The id of its cluster"}
        epoch: {type: integer, format: int64, description: "That cluster's, as the backup began"}
        last_ticket: {type: integer, format: int64, description: "Likewise, or 0 if the backup does not say"}
    RemovedCaps:
      type: object
      required: [caps]
      properties:
        caps: {type: object, additionalProperties: {type: integer}, description: "By id"}
        next_cursor: {type: string, description: "Absent after the last page"}
    RemovedCap:
      type: object
      required: [id, read_cap]
      properties:
        id: {type: string}
        read_cap: {type: integer, minimum: 1, maximum: 25}
    BackupStart:
      type: object
      required: [backup_mark]
      properties:
        backup_mark: {type: string, description: "Keep it with the backup, and give it at the end of a restore. It is 0 if the cluster could not set one."}
    RestoreEndInput:
      type: object
      properties:
        backup_mark: {type: string, description: "As `POST /v1/backups` gave it. Lost sensors that nothing names count as restored only if it shows that none was added after the backup began."}
        epoch: {type: integer, default: 0, description: "That of the basis when the restore began. After a recovery since then, the answer is a 409."}
        lacks_sensors: {type: boolean, default: false, description: "The backup is from a rescue that lacks sensors. Answers then stay incomplete until the restore is abandoned."}
    RestoreEnd:
      type: object
      required: [missing]
      properties:
        missing: {type: array, items: {type: string}, description: "Lines about what is still missing; none if answers are complete again"}
    NextPage:
      type: object
      properties:
        next_cursor: {type: string, description: "Absent after the last page"}
    RestoreKeyInput:
      type: object
      required: [name, queries_per_s, secret_hash]
      properties:
        name: {type: string}
        queries_per_s: {type: number}
        push: {type: string}
        feed: {type: boolean}
        secret_hash: {type: string}
        other_names: {type: array, items: {type: string}, description: The other names of its secret in the backup. It is left out if one was revoked here.}
    RestoreInput:
      type: object
      required: [highest_seq]
      properties:
        highest_seq: {type: integer, format: int64, description: "The highest sequence number in the backup"}
        highest_version: {type: integer, format: int64, description: "The highest version of a sensor in the backup, if that is of another cluster. Versions then leap past all that it gave out."}
        takes_over: {type: boolean, description: "Whether this cluster takes the place of another that has stopped. Versions then leap even if the backup was restored here before."}
        follows: {type: string, description: "With takes_over: the generation that the other cluster stated. This one then states a later one under the same id."}
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        parameter: {type: string, description: "The parameter, field or header at fault"}
