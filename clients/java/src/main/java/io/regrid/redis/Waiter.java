package io.regrid.redis;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * One call's wait for a lease. The lease's owner keeps the line, and says when to ask again. It has a thread
 * of its own, which settles a request that is under way when the caller leaves.
 */
final class Waiter {
    /** Bounds the grants that it gives back for coming too late, and so the time for which it keeps the lease from others. */
    private static final int MAX_LATE_GRANTS = 3;
    /** A caller that fails is kept for so long while its waiter cleans up. */
    private static final Duration TIDY_PATIENCE = Duration.ofSeconds(1);
    /** That goes on through an outage for so long, or for the lease's time. */
    private static final Duration LEAST_TIDYING = Duration.ofSeconds(30);
    /** How soon it notices that its caller has gone, and how soon it tries again in an outage. */
    private static final Duration STEP = Duration.ofMillis(250);

    private final Registers registers;
    private final String key;
    private final String holder;
    private final Duration ttl;
    private final CompletableFuture<Lease> granted = new CompletableFuture<>();

    // What it has: a ticket, a grant, or the id of a request in doubt. Only its thread uses these.
    private byte[] ticket = {};
    private Lease lease;
    private String askId;
    // It asks again after that pause, once the lease's version is another or 0.
    private Duration pause = Duration.ZERO;
    private long version;

    Waiter(Registers registers, String key, String holder, Duration ttl) {
        this.registers = registers;
        this.key = key;
        this.holder = holder;
        this.ttl = ttl;
    }

    Lease take(Duration wait) throws InterruptedException, TimeoutException {
        Thread thread = new Thread(this::run, "regrid-waiter");
        thread.setDaemon(true);
        thread.start();
        try {
            return granted.orTimeout(TimeUnit.MILLISECONDS.convert(wait), TimeUnit.MILLISECONDS).get();
        } catch (InterruptedException e) {
            if (!granted.cancel(false) && !granted.isCompletedExceptionally()) { // The lease has just come.
                Thread.currentThread().interrupt();
                return granted.join();
            }
            throw e;
        } catch (ExecutionException e) {
            thread.join(TIDY_PATIENCE.toMillis());
            if (e.getCause() instanceof RuntimeException failure) {
                throw failure;
            }
            throw new TimeoutException("the lease on " + key + " did not come within " + wait);
        }
    }

    private void run() {
        try {
            if (takeInTime() && granted.complete(lease)) {
                return;
            }
        } catch (RuntimeException e) {
            // With an id, the caller could get the token of a lease that is being released.
            granted.completeExceptionally(askId == null ? e : new RegridException("ERR CLUSTERDOWN no node confirmed the lease", null));
        }
        tidy();
    }

    /** Renews a grant that was slow to arrive, and may be all but over. It reports false if the caller has gone. */
    private boolean takeInTime() {
        for (int grants = 0; grants < MAX_LATE_GRANTS; grants++) {
            if (!awaitGrant()) {
                return false;
            }
            if (lease.untilRenewal().isNegative()) {
                lease.renew();
            }
            if (lease.remaining().compareTo(ttl.dividedBy(10)) > 0) {
                return true;
            }
            giveBack();
        }
        throw new LeaseLostException("replies take too long for a lease of " + ttl);
    }

    private boolean awaitGrant() {
        while (!granted.isDone()) {
            byte[] before = ticket;
            ask();
            if (lease != null) {
                return true;
            }
            granted.handle((unused, failure) -> true).completeOnTimeout(true, pause.toMillis(), TimeUnit.MILLISECONDS).join();
            // With no version it is left to another, and with a new ticket the owner is to time the way.
            boolean waiting = version != 0 && Arrays.equals(ticket, before);
            while (waiting && !granted.isDone()) {
                waiting = registers.await(key, version, STEP).version() == version;
            }
        }
        return false;
    }

    /** Does without a place where there is none to be had, as when the line's key holds something else. */
    private void ask() {
        try {
            request("LEASE.ACQUIRE", key, holder, Lease.millis(ttl), "TICKET", ticket);
        } catch (RegridException e) {
            if (!e.code().matches("ERR|WRONGTYPE|OOM")) {
                throw e;
            }
            request("LEASE.ACQUIRE", key, holder, Lease.millis(ttl));
        }
    }

    private void request(Object... words) {
        Lease.Moment asked = Lease.Moment.now();
        try {
            note((List<?>) registers.callWithNewId(key, words), asked);
        } catch (RegridException e) {
            askId = Outcomes.unknownId(e).orElse(null);
            throw e;
        }
    }

    private void note(List<?> reply, Lease.Moment asked) {
        if (reply.size() == 5) {
            ticket = reply.get(3) instanceof byte[] given ? given : new byte[0];
            pause = Duration.ofMillis((Long) reply.get(4));
        }
        version = (Long) reply.get(1);
        if (reply.get(0).equals(1L)) {
            lease = new Lease(registers, key, version, asked, ttl);
        }
    }

    /** A request in doubt may run at any time, so for that it outlasts every outage. */
    private void tidy() {
        boolean inDoubt = askId != null;
        long until = System.nanoTime() + Math.max(ttl.toNanos(), LEAST_TIDYING.toNanos());
        while (!isTidy() && (inDoubt || System.nanoTime() - until < 0)) {
            LockSupport.parkNanos(STEP.toNanos());
        }
    }

    private boolean isTidy() {
        try {
            giveBack();
            return true;
        } catch (RegridException e) {
            return !e.isOutage();
        } catch (IllegalStateException closed) {
            return true;
        }
    }

    /** Settles any request in doubt, and releases the grant or the ticket. */
    private void giveBack() {
        if (askId != null) {
            try {
                if (registers.resolve(key, askId).reply() instanceof List<?> reply) {
                    note(reply, null);
                }
            } catch (RegridException e) {
                if (e.isOutage()) {
                    throw e;
                }
            }
            askId = null;
        }
        if (lease != null) {
            lease.release();
        } else if (ticket.length > 0) {
            registers.call("LEASE.RELEASE", key, "TICKET", ticket);
        }
        lease = null;
        ticket = new byte[0];
    }
}
