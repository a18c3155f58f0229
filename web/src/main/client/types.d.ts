/** The parameters of `/v1/search`, under their own names. */
export interface Query {
  /** Required, unless there are `sensors`. */
  kind?: string;
  /** Up to 1,000 sensors of any kinds, in place of an area. One without a range or a time takes the query's. */
  sensors?: ({ id: string } & Pick<Query, "gte" | "gt" | "lte" | "lt" | "in_s" | "at">)[];
  lat?: number;
  lon?: number;
  /** Metres, or text such as "2km". */
  radius?: number | string;
  bbox?: [west: number, south: number, east: number, north: number];
  /** GeoJSON with polygons or one line, in place of a circle or box: a geometry, a feature or a collection. */
  intersects?: object;
  /** How far from `intersects` a sensor may be. A line needs it. */
  buffer_m?: number;
  /** Each end is a number, or names the attribute in which each sensor has its own, as in "@warning_m". */
  gte?: number | `@${string}`;
  gt?: number | `@${string}`;
  lte?: number | `@${string}`;
  lt?: number | `@${string}`;
  /** Asks about this many seconds later, up to 3,600. Nothing is then verified. */
  in_s?: number;
  /** Or about a time in the next hour. */
  at?: Date | string;
  mode?: "reliable" | "any" | "top" | "count" | "groups";
  /** With mode "groups": the attribute whose values are the groups. */
  group_by?: string;
  /** With mode "groups" (1 by default) or "count": the answer has the chance of at least this many matches. */
  at_least?: number;
  wait_ms?: number;
  confidence?: number;
  reject_below?: number;
  max_age_s?: number;
  /** With mode "any" (25 by default) or "top": take a match this many metres farther than the nearest, if that spares a read. */
  slack_m?: number;
  /** The members of each row. The rest are then absent, whatever their types say. `id` always comes. */
  fields?: (keyof Candidate)[];
  /** With "count", an answer has no `rejected` list. With "places", its entries have `lat` and `lon`. */
  rejected?: "count" | "places";
  /** Only sensors with these attributes are in scope. A list takes any of its values. */
  where?: Record<string, string | string[]>;
  /** With "none", it causes no read, now or later. */
  demand?: "usual" | "none";
  limit?: number;
  cursor?: string;
}

export interface Reading {
  value: number;
  seq: number;
  taken_at: string;
}

export type Label = "verified-match" | "predicted-match" | "unchecked";

export interface Candidate {
  id: string;
  name?: string;
  attributes?: Record<string, string>;
  label: Label;
  reason?: string;
  probability: number | null;
  /** The age of the newest reading behind the forecast, imported history included. */
  age_s?: number;
  lat: number;
  lon: number;
  distance_m?: number;
  /** For a route: how far along it the point nearest to the sensor is. */
  along_m?: number;
  reading?: Reading;
  /** This and the next two come only if `fields` names them, and are as in an `Estimate`. */
  expected?: number | null;
  low?: number | null;
  high?: number | null;
  verified_for_ms?: number;
  /** Added by the client: when verification ends, on the clock of `nowMs`. */
  verified_until_ms?: number;
}

/** The members that it shares with a candidate come only if `fields` names them. */
export interface Rejected extends Partial<Pick<Candidate, "lat" | "lon" | "expected" | "low" | "high">> {
  id: string;
  probability: number | null;
}

/** The sensors in scope that have one value of the `group_by` attribute. Its place is that of the most central of them. */
export interface Group
  extends
    Pick<Answer, "counts" | "expected_matches" | "complete">,
    Pick<Candidate, "lat" | "lon" | "distance_m" | "along_m"> {
  /** Null for the sensors that lack the attribute. */
  key: string | null;
  /** That at least `at_least` of them match. Null if too few have any evidence. */
  probability: number | null;
  /** Its surest match. */
  best: Omit<Candidate, "label"> & { label: Label | "rejected" };
}

export interface Answer {
  /** With mode "groups", in place of `candidates` and `rejected`. */
  groups?: Group[];
  /** For a search with `sensors`: the ids that no sensor has. */
  unknown?: string[];
  /** For a count with `at_least`. */
  probability?: number | null;
  candidates: Candidate[];
  rejected: Rejected[];
  counts: Record<"in_scope" | "verified_match" | "predicted_match" | "unchecked" | "rejected", number>;
  /** If `counts` has verified matches that are not listed: how long they last, from when the request was sent. */
  counted_for_ms?: number;
  /** Added by the client: when those matches end, on the clock of `nowMs`. */
  counted_until_ms?: number;
  /** Added by the client: the kind's `max_age_s`, past which a verification cannot fall back on its forecast. */
  kind_max_age_s?: number;
  complete: boolean;
  missing: [west: number, south: number, east: number, north: number][];
  next: string | null;
  /** On one page of several: how many rows it lists. */
  page_rows?: number;
  expected_matches: number;
  /** The time that the probabilities are for, if the query had `in_s` or `at`. Every page has the first one's. */
  forecast_for?: string;
  /** For the app's developer, as when no sensor in the area has an attribute that the query names. */
  warnings?: string[];
  sent_at: string;
}

/** The sensors that have entered a watch's scope or have a new label, reading or place, and the ids that have left it. */
export interface WatchChange extends Pick<Answer, "candidates" | "rejected"> {
  type: "change";
  left: string[];
}

/** While `complete` is false, changes in the `missing` boxes go unnoticed. */
export interface WatchStatus extends Pick<Answer, "complete" | "missing" | "counts" | "sent_at"> {
  type: "status";
  /** A label may have changed and changed back unseen. `complete` is then false, and another status follows at once. */
  skipped?: true;
  /** Added by the client when it has lost its server. */
  reason?: string;
}

export type WatchEvent = (Answer & { type: "snapshot" }) | WatchChange | WatchStatus;

/** As `GET /v1/sensors/{id}/estimate` gives it. */
export interface Estimate {
  id: string;
  kind: string;
  unit: string;
  /** This and the other numbers are null if nothing has been read or imported. For two states, the chance of 1. */
  expected: number | null;
  /** The value lies from this to `high` with a chance of at least `coverage`. */
  low: number | null;
  high: number | null;
  coverage: number;
  age_s: number | null;
  /** Of the range, if one was given. */
  probability: number | null;
  /** Why a search would not go by this forecast. */
  doubt: "out-of-service" | "no-evidence" | "silent" | "stuck" | "old-evidence" | null;
  /** The later time that was asked about. */
  forecast_for: string | null;
}

/** The registration in `GET /v1/sensors/{id}`. */
export interface Sensor {
  id: string;
  kind: string;
  gateway: string;
  lat: number;
  lon: number;
  name: string;
  capacity: number;
  reads_per_hour: number;
  /** How many contacts its budget allows right now. */
  reads_left: number;
  paused: boolean;
  out_of_service: boolean;
  reports: boolean;
  attributes: Record<string, string>;
  /** Only if it shares a battery with other sensors. */
  device?: string;
  /** The last one. It is left out if another call may have shown a later one. */
  reading?: Reading | null;
}

export interface Kind {
  name: string;
  unit: string;
  family: "two-state" | "count" | "continuous";
  min: number;
  max: number;
  max_age_s: number;
}

export type TileQuery = Pick<
  Query,
  "kind" | "gte" | "gt" | "lte" | "lt" | "in_s" | "at" | "confidence" | "reject_below" | "max_age_s" | "where"
>;

export interface Overview {
  health: "healthy" | "degraded" | "impaired";
  sensors: number;
  poll_s: number;
  /** As this server last heard of them, so they are known without a majority too. */
  kinds: Kind[];
  /** Those with sensors that have stopped answering the servers. */
  silent_gateways: string[];
  paused_gateways: number;
  /** `reads_per_hour` is the sum of the sensors' budgets. Unless `whole_hour` is set, there may have been more contacts. */
  budget: Record<"reads_per_hour" | "contacts_last_hour" | "spent_sensors" | "silent_sensors", number> & {
    whole_hour: boolean;
  };
  /** At most five. `load` is the share of a gateway's capacity that is in use. */
  busiest_gateways: { id: string; load: number; contacts_per_s: number }[];
  /** Estimates for the last minutes, as fractions; null where too little is known. */
  quality?: ({ kind: string; meets_aim: boolean } & Record<
    "missed" | "false" | "poller_missed" | "poller_false" | "unchecked",
    number | null
  >)[];
  servers: { name: string; state: string; up_ms: number; contacts: Record<string, number> }[];
}

export interface Options {
  apiKey?: string;
  /** How long past `wait_ms` a server may be silent before another is asked too. Measured by default. */
  patienceMs?: number;
  /** How long past `wait_ms` a request may take in all. 5000 by default. */
  timeoutMs?: number;
}

/** Where a reader of the feed starts, and whether it ends. */
export interface FeedOptions {
  kind?: string;
  /** A page's cursor, or "now". Without it, the feed starts at the oldest reading that is kept. */
  after?: string | null;
  /** Go on with new readings, through any failure, until the loop is left or `signal` aborts. */
  follow?: boolean;
  /** Hears of each failure that a follower outlasts. */
  onTrouble?: (error: Error) => void;
  signal?: AbortSignal;
}

/** One thing that a sensor said. */
export interface FeedReading {
  id: string;
  kind: string;
  /** The number that answers show it under. Null if it never was the sensor's reading. */
  seq: number | null;
  taken_at: string;
  /** Null if the sensor gave no usable value. */
  value: number | null;
  source: "read" | "stored" | "push";
  /** How the sensor stood once this was saved. */
  status: "ok" | "out-of-service" | "in-doubt";
  /** Something later was already known. */
  late?: true;
  /** It takes the place of an earlier line with the same `taken_at`. */
  corrects?: true;
}

export interface FeedPage {
  readings: FeedReading[];
  /** Store it together with what you make of the readings. */
  cursor: string;
  /** False if the reader has caught up. */
  more: boolean;
}

/** Readings that were saved between about these times may be missing. */
export interface Gap {
  cause: "expired" | "lost" | "recovery" | "restore" | "other-cluster" | "kind-deleted";
  from?: string;
  until: string;
}
