package io.regrid.redis;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. It is safe for concurrent use. */
public final class Lease {
    /** The longest time between looks at the stopwatch, since a sleep stands still while the machine is suspended. */
    private static final long GLANCE_MILLIS = 250;
    /** Keeps a renewal that fails at once from spinning. */
    private static final long RETRY_MILLIS = 10;

    /** A start on the stopwatch. {@code nanoTime} stands still in a suspend, so the wall clock goes with it. A jump of that only ends a lease early. */
    record Moment(long nanos, long millis) {
        static Moment now() {
            return new Moment(System.nanoTime(), System.currentTimeMillis());
        }

        Duration age() {
            return Duration.ofNanos(Math.max(System.nanoTime() - nanos, TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - millis)));
        }
    }

    private final Registers registers;
    private final String key;
    private final long token;
    private final Duration ttl;
    /** The cluster keeps it for ttl from then. It is null if that is not known. */
    private volatile Moment asked;
    private volatile boolean ended;

    Lease(Registers registers, String key, long token, Moment asked, Duration ttl) {
        this.registers = registers;
        this.key = key;
        this.token = token;
        this.asked = asked;
        this.ttl = ttl;
    }

    /** Rounds up, so that nothing ends sooner than was asked. */
    static long millis(Duration time) {
        return time.plusNanos(999_999).toMillis();
    }

    /** Returns the lease's own key, for {@code "IFLEASE", key, token}. */
    public String key() {
        return key;
    }

    /** Returns the fencing token, to pass to whatever the lease protects. */
    public long token() {
        return token;
    }

    /** Returns for how long the lease is surely still held, unless someone deletes its key. */
    public Duration remaining() {
        Moment since = asked;
        Duration left = ended || since == null ? Duration.ZERO : ttl.minus(since.age());
        return left.isNegative() ? Duration.ZERO : left;
    }

    /** Reports false if the lease is lost. */
    public boolean renew() {
        Moment before = Moment.now();
        boolean held = applies("LEASE.RENEW", key, token, millis(ttl));
        if (held) {
            asked = before;
        } else {
            ended = true;
        }
        return held;
    }

    /** Reports false if the lease was already lost. */
    public boolean release() {
        ended = true;
        return applies("LEASE.RELEASE", key, token);
    }

    private boolean applies(Object... words) {
        return ((List<?>) registers.call(words)).get(0).equals(1L);
    }

    /** Returns the time until a third of the lease has gone. */
    Duration untilRenewal() {
        return remaining().minus(ttl.multipliedBy(2).dividedBy(3));
    }

    Keeper keep() {
        Keeper keeper = new Keeper();
        Thread thread = new Thread(keeper::renewUntilClosed, "regrid-lease");
        thread.setDaemon(true);
        thread.start();
        return keeper;
    }

    /** Renews the lease during a block, and then releases it. */
    final class Keeper implements AutoCloseable {
        private final CountDownLatch closed = new CountDownLatch(1);

        Lease lease() {
            return Lease.this;
        }

        private void renewUntilClosed() {
            try {
                while (!closed.await(Math.max(Math.min(untilRenewal().toMillis(), GLANCE_MILLIS), RETRY_MILLIS), TimeUnit.MILLISECONDS) && !ended) {
                    renewIfDue();
                }
            } catch (InterruptedException | IllegalStateException e) {
                // Its stopwatch then runs out.
            }
        }

        private void renewIfDue() {
            try {
                if (untilRenewal().toMillis() <= 0) {
                    renew();
                }
            } catch (RegridException e) {
                // The stopwatch says when it is too late.
            }
        }

        @Override
        public void close() {
            closed.countDown();
            boolean held = !remaining().isZero();
            boolean interrupted = Thread.interrupted(); // which would close the connection
            try {
                held &= release();
            } catch (RegridException e) {
                // It expires by itself.
            } finally {
                if (interrupted) {
                    Thread.currentThread().interrupt();
                }
            }
            if (!held) {
                throw new LeaseLostException("the lease on " + key + " ended before its work");
            }
        }
    }
}
