package org.harbinger.index.calls;

import org.harbinger.cluster.Rpc;

/** Every call between index servers, apart from replication's own. The numbers are part of the wire format. */
public enum Service {
    READ_METADATA(0),
    READ_DIRECTORY(1),
    READ_SHARD(2),
    WATCH_METADATA(3),
    HEARTBEAT(4),
    REPORT(5),
    SPLIT_BUSIEST(6),
    /** The metadata leader puts one question to every server. */
    SURVEY(7),
    /** The operator says that the metadata has not gone on anywhere else. */
    EXCUSE_ABSENCE(8),
    /** The metadata leader has a change for a server that has not polled it. */
    METADATA_CHANGED(9),
    /** A server is to save the metadata of a forced recovery. */
    SAVE_METADATA(10),
    /** A coordinator asks a replica for its part of an answer. */
    PART(16),
    /** Waiting queries ask their shards' leaders to read sensors. */
    READ_SENSORS(17),
    /** The leaders' replies. */
    SENSORS_READ(50),
    /** The planners of one shard exchange demand and advice. */
    DEMAND(18),
    /** A shard's leader tells the shards around it that its sensors have moved together. */
    SHIFT_ALERT(51),
    /** A server tells the others what sources have said of their coverage. */
    SOURCE_NEWS(90),
    /** A replica is asked for its shard's part of the feed of readings. */
    FEED(100),
    /** A server is asked for one of the feed's files. */
    FEED_CHUNK(101),
    /** A server is asked which of the feed's files it has. */
    FEED_FILES(102),
    CONTACT_AUDIT(19),
    /** A server asks whether another that has been quiet is still there. The reply is empty unless that one is warming up. */
    PING(40),
    /** A server hands a whole query to one that holds its sensors. */
    QUERY(41),
    /** The pins of a listing over many shards are kept by a few servers. */
    KEEP_PINS(42),
    FIND_PINS(43),
    /** Listings that are still being read ask replicas to keep what their pins need. */
    RENEW_PINS(44),
    /** A server is to write a cluster version to its folder. */
    PREPARE_VERSION(70),
    QUALITY(29),
    CONTACT_TOTALS(24),
    USAGE(79),
    /** The metadata leader issues tickets, which order writes. */
    TICKETS(61),
    CIVIL_TIME(28);

    private final int offset;

    Service(int offset) {
        this.offset = offset;
    }

    public int number() {
        return Rpc.FIRST_FREE_SERVICE + offset;
    }
}
