package org.harbinger.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a server's requests may hold together, from their first header to their reply's last byte. Thread-safe.
 *
 * <p>Each caller may have a share of what the others leave, so no one of them can use it up.
 */
public final class ByteBudget {
    /** How much of what the others leave a caller may hold, once a charge has grown. */
    public enum Share {
        /** Of connections that have yet to say whose they are. */
        NEWCOMER(1),
        /** Of those who have shown no right to anything. */
        STRANGER(2),
        /** Of what stays for as long as a watch does. It leaves room for the requests that keep the watches up to date. */
        STANDING(3),
        LARGE(4),
        /** More than that, so that a caller's large requests do not crowd out its small ones. */
        SMALL(5),
        /** And more still, so that a caller who has too many requests is refused those, and keeps its connection. */
        CONNECTION(6),
        OPERATOR(7);

        private final int eighths;

        Share(int eighths) {
            this.eighths = eighths;
        }

        private long of(long bytes) {
            return bytes / 8 * eighths;
        }
    }

    private static final class Account {
        final AtomicLong bytes = new AtomicLong();
        final AtomicLong standingBytes = new AtomicLong();
        final AtomicLong refusals = new AtomicLong();
    }

    private final long mostBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /** The part of that whose share is {@link Share#STANDING}. */
    private final AtomicLong standingBytes = new AtomicLong();
    /** Only the operator makes callers, so it stays small. */
    private final Map<String, Account> accounts = new ConcurrentHashMap<>();

    public ByteBudget(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** A quarter of a heap. The replicas and the collector need the rest. */
    public static ByteBudget ofHeap(long heapBytes) {
        return new ByteBudget(heapBytes / 4);
    }

    /** A charge of nothing so far. Whoever opens one closes it. */
    public Charge open(String caller, Share share) {
        return new Charge(accounts.computeIfAbsent(caller, _ -> new Account()), share);
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** What one request or connection holds. */
    public final class Charge {
        private final Account account;
        private final Share share;
        // Guarded by this.
        private long bytes;
        private long refusalsSeen;
        private boolean closed;

        private Charge(Account account, Share share) {
            this.account = account;
            this.share = share;
            this.refusalsSeen = account.refusals.get();
        }

        /** Counts more, or less. If this gives false nothing has changed: let go of that memory, and refuse. */
        public synchronized boolean add(long more) {
            if (closed || more <= 0) {
                force(more);
                return !closed;
            }
            long own = account.bytes.addAndGet(more);
            long others = heldBytes.addAndGet(more) - own;
            grow(more);
            if (own <= share.of(mostBytes - others)) {
                return true;
            }
            force(-more);
            account.refusals.incrementAndGet();
            return false;
        }

        /** Counts memory that cannot be refused any more. Others are refused in its place. */
        public synchronized void force(long more) {
            if (!closed && more != 0) {
                grow(more);
                account.bytes.addAndGet(more);
                heldBytes.addAndGet(more);
            }
        }

        private void grow(long more) {
            bytes += more;
            if (share == Share.STANDING) {
                account.standingBytes.addAndGet(more);
                standingBytes.addAndGet(more);
            }
        }

        /**
         * Whether what its caller keeps standing leaves it too little for large requests, even on an idle server. That happens when
         * it has grown by force, or when others keep more. It does not pass by itself.
         */
        public boolean callerKeepsTooMuch() {
            long own = account.standingBytes.get();
            long left = mostBytes - (standingBytes.get() - own);
            return own > (Share.STANDING.of(left) + Share.LARGE.of(left)) / 2;
        }

        public synchronized long bytes() {
            return bytes;
        }

        /** The most that it could hold if there were no other. */
        public long mostBytes() {
            return share.of(mostBytes);
        }

        /** Whether its caller has been refused anything since this was last asked, or else since it was opened. */
        public synchronized boolean callerRanShort() {
            long seen = refusalsSeen;
            refusalsSeen = account.refusals.get();
            return refusalsSeen != seen;
        }

        /** Closes this, and gives a charge of as much to another caller. It is closed too if this was. */
        public synchronized Charge movedTo(String caller, Share theirs) {
            Charge moved = open(caller, theirs);
            moved.force(bytes);
            if (closed) {
                moved.close();
            }
            close();
            return moved;
        }

        public synchronized void close() {
            force(-bytes);
            closed = true;
        }
    }
}
