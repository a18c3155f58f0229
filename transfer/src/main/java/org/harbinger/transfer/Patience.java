package org.harbinger.transfer;

import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;

/** Runs requests side by side. One that a server refuses as an overload is sent again alone, for about a minute. Thread-safe. */
final class Patience {
    private static final int MOST_TRIES_ALONE = 60;
    private static final long PAUSE_NANOS = 1_000_000_000;

    private final ReadWriteLock room = new ReentrantReadWriteLock(true);
    private final BooleanSupplier calledOff;

    Patience(BooleanSupplier calledOff) {
        this.calledOff = calledOff;
    }

    <T> T run(Supplier<T> work) {
        for (int triesAlone = 0; ; triesAlone++) {
            Lock lock = triesAlone == 0 ? room.readLock() : room.writeLock();
            lock.lock();
            try {
                return work.get();
            } catch (Refusal | CompletionException failure) {
                if (!isOverload(failure) || triesAlone == MOST_TRIES_ALONE || calledOff.getAsBoolean()) {
                    throw failure;
                }
                LockSupport.parkNanos(triesAlone == 0 ? 0 : PAUSE_NANOS);
            } finally {
                lock.unlock();
            }
        }
    }

    private static boolean isOverload(RuntimeException failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof Refusal refusal && refusal.code() == Refusal.Code.OVER_QUOTA;
    }
}
