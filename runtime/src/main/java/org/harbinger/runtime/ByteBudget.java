package org.harbinger.runtime;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The memory that a server's requests may hold together, from their first header to their reply's last byte. Thread-safe.
 *
 * <p>Each caller may have a share of what the others leave, so no one of them can use it up. Hundreds together still could. So
 * a caller must also leave free a part of what the others of its <em>crowd</em> hold, and less if it holds less than they do on
 * average. That keeps room for the other crowds, and for the modest callers of its own. See
 * journal/bugs/many-sources-take-all-memory.md.
 */
public final class ByteBudget {
    /** Callers that may be very many. A caller is in each crowd in whose way it holds anything. */
    private enum Crowd {
        WATCHERS,
        APPS,
        SOURCES,
        /** The operator, the strangers, the scrapers and the newcomers are one caller each. */
        NONE
    }

    /** How much of what the others leave a caller may hold, once a charge has grown. */
    public enum Share {
        /** Of connections that have yet to say whose they are. */
        NEWCOMER(1, Crowd.NONE),
        /** Of those who ask for the metrics without a key. */
        SCRAPER(1, Crowd.NONE),
        /** Of those who have shown no right to anything. */
        STRANGER(2, Crowd.NONE),
        /** Of what stays for as long as a watch does. It leaves room for the requests that keep the watches up to date. */
        STANDING(3, Crowd.WATCHERS),
        LARGE(4, Crowd.APPS),
        /** More than that, so that a caller's large requests do not crowd out its small ones. */
        SMALL(5, Crowd.APPS),
        PUSH(5, Crowd.SOURCES),
        /** And more still, so that a caller who has too many requests is refused those, and keeps its connection. */
        CONNECTION(6, Crowd.APPS),
        PUSH_CONNECTION(6, Crowd.SOURCES),
        OPERATOR(7, Crowd.NONE);

        private final int eighths;
        private final Crowd crowd;

        Share(int eighths, Crowd crowd) {
            this.crowd = crowd;
            this.eighths = eighths;
        }

        private long of(long bytes) {
            return bytes / 8 * eighths;
        }

        /** What a caller must leave free beside a crowd that holds so much. */
        private long spareBeside(long crowdBytes) {
            return crowd == Crowd.NONE ? 0 : crowdBytes / 16 * (8 - eighths);
        }
    }

    /** What one crowd holds. */
    private static final class Tally {
        final AtomicLong bytes = new AtomicLong();
        final AtomicLong holders = new AtomicLong();

        /** Counts more, or less, for a caller whose part of the tally is {@code own}. */
        void add(AtomicLong own, long more) {
            bytes.addAndGet(more);
            long after = own.addAndGet(more);
            if (after == 0 || after == more) {
                holders.addAndGet(Long.signum(more));
            }
        }

        /** What a holder's others hold, or would if each held only as much as it does. */
        long othersUpTo(long ownBytes) {
            return Math.min(bytes.get() - ownBytes, ownBytes * (holders.get() - 1));
        }
    }

    private static final class Account {
        final AtomicLong bytes = new AtomicLong();
        final Map<Crowd, AtomicLong> bytesByCrowd = forEachCrowd(AtomicLong::new);
        final AtomicLong refusals = new AtomicLong();
    }

    private final long mostBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Map<Crowd, Tally> tallies = forEachCrowd(Tally::new);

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

    private static <T> Map<Crowd, T> forEachCrowd(Supplier<T> make) {
        Map<Crowd, T> made = new EnumMap<>(Crowd.class);
        for (Crowd crowd : Crowd.values()) {
            made.put(crowd, make.get());
        }
        return made;
    }

    /** What one request or connection holds. */
    public final class Charge {
        private final Account account;
        private final Share share;
        private final Tally crowd;
        private final AtomicLong ownInCrowd;
        // Guarded by this.
        private long bytes;
        private long refusalsSeen;
        private boolean closed;

        private Charge(Account account, Share share) {
            this.account = account;
            this.share = share;
            this.crowd = Objects.requireNonNull(tallies.get(share.crowd));
            this.ownInCrowd = Objects.requireNonNull(account.bytesByCrowd.get(share.crowd));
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
            long spare = share.spareBeside(crowd.othersUpTo(ownInCrowd.get()));
            if (own <= share.of(mostBytes - others) && own + others + spare <= mostBytes) {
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
            crowd.add(ownInCrowd, more);
        }

        /**
         * Whether what its caller keeps standing leaves it too little for large requests, even on an idle server. That happens when
         * it has grown by force, or when others keep more. It does not pass by itself.
         */
        public boolean callerKeepsTooMuch() {
            long own = Objects.requireNonNull(account.bytesByCrowd.get(Crowd.WATCHERS))
                    .get();
            long left = mostBytes
                    - (Objects.requireNonNull(tallies.get(Crowd.WATCHERS)).bytes.get() - own);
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
