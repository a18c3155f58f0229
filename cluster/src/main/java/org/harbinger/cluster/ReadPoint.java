package org.harbinger.cluster;

import com.google.protobuf.ByteString;

/**
 * Proof that a replica has applied everything that was committed before a read began.
 *
 * @param askedAtNanos this server's monotonic clock, no later than the moment at which the stamp was taken
 * @param stamp the leader's {@link StateMachine#readStamp()}, taken after the read began unless a lease stood in
 */
public record ReadPoint(long askedAtNanos, ByteString stamp) {}
