package org.harbinger.server.http;

import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.ByteBudget;

/** Charges what one {@link Exchange} holds to its caller: first the request, and then the reply in its place. */
final class ExchangeMemory {
    /** The objects of a request, its stream and its reply. */
    private static final int OWN_BYTES = 2 << 10;

    /** A health check or a reply of up to this much goes on even if the budget has no room for it. */
    private static final int LITTLE_BYTES = 5 << 10;

    private final Exchange exchange;
    private final HttpLane lane;
    private final Footprint footprint;
    private ByteBudget.Charge charge;
    private boolean onOperatorsRoute;
    private boolean byOperator;
    /** How much of the charge the connection's footprint has been told of. */
    private long toldBytes;

    ExchangeMemory(Exchange exchange, HttpLane lane, Footprint footprint) {
        this.exchange = exchange;
        this.lane = lane;
        this.footprint = footprint;
        this.charge = lane.queue().budget().open(HttpFront.STRANGER, ByteBudget.Share.STRANGER);
    }

    /** The guard has let the request in, and named its caller. */
    void chargeTo(String caller, Route.Access access) {
        if (access != Route.Access.ANYONE) {
            onOperatorsRoute = access.isOperatorOnly();
            byOperator = onOperatorsRoute || caller.equals(ApiKey.OPERATOR);
            if (onOperatorsRoute) {
                moveTo(caller, ByteBudget.Share.OPERATOR, ByteBudget.Share.OPERATOR);
            } else if (access == Route.Access.PUSHER) {
                moveTo(caller, ByteBudget.Share.PUSH, ByteBudget.Share.PUSH_CONNECTION);
            } else if (caller.equals(ApiKey.SCRAPER)) {
                charge = charge.movedTo(caller, ByteBudget.Share.SCRAPER);
            } else {
                moveTo(caller, ByteBudget.Share.SMALL, ByteBudget.Share.CONNECTION);
            }
        }
    }

    private void moveTo(String caller, ByteBudget.Share ofRequest, ByteBudget.Share ofConnection) {
        charge = charge.movedTo(caller, ofRequest);
        footprint.usedBy(caller, ofConnection);
    }

    /** Charges for the request's head, or refuses the request. */
    void holdHead(Route route, long headBytes) {
        long bytes = OWN_BYTES + headBytes;
        if (!route.isHealthCheck() || bytes > LITTLE_BYTES) {
            require(bytes);
        } else if (!charge.add(bytes)) {
            lane.leftUncharged(exchange);
        }
    }

    /** Charges for more, or refuses the request. */
    void require(long bytes) {
        if (charge.add(bytes)) {
            return;
        }
        throw onOperatorsRoute && charge.bytes() + bytes > charge.mostBytes()
                ? new Refusal(
                        Refusal.Code.TOO_LARGE, "body", "body is too large for this server's heap; send it in parts")
                : Refusal.overloaded();
    }

    /** Charges for a reply that is about to be made, or refuses the request. It never asks for more than an idle server has. */
    void reserve(long bytes) {
        require(Math.min(bytes, charge.mostBytes() / 2));
    }

    /** Charges for a reply in place of its request, and gives it, or else a refusal if there is no room for it. */
    Reply hold(Reply reply) {
        long bytes = OWN_BYTES + reply.content().heapBytes();
        toldBytes = bytes;
        Reply held = reply;
        if (!charge.add(bytes - charge.bytes())) {
            if (bytes > LITTLE_BYTES && onOperatorsRoute) {
                // It may tell of a write that has been made.
                charge.force(bytes - charge.bytes());
            } else {
                held = bytes > LITTLE_BYTES ? Reply.failure(Refusal.overloaded()) : reply;
                toldBytes = LITTLE_BYTES;
                lane.leftUncharged(exchange);
            }
        }
        footprint.exchangeGrew(toldBytes);
        return held;
    }

    /** Whether its caller, unless that is the operator, has been refused memory since this was last asked. */
    boolean callerRanShort() {
        return charge.callerRanShort() && !byOperator;
    }

    /** The connection has no more bytes of this exchange to send. */
    void leaveConnection() {
        footprint.exchangeGrew(-toldBytes);
    }

    void release() {
        charge.close();
    }
}
