package io.regrid.redis;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.redisson.client.RedisConnection;
import org.redisson.client.RedisConnectionException;
import org.redisson.client.RedisException;
import org.redisson.client.protocol.CommandData;
import org.redisson.connection.ConnectionManager;

/**
 * Sends renewals outside Redisson's pool. A slot that is down holds up its connection, so each lane is a connection with one renewal
 * at a time. The lanes double for as long as renewals wait, and each closes when none does.
 */
final class RedissonLanes {
    private static final long GROWTH_MILLIS = 100;
    private static final int MAX_GROWTH = 256;
    private static final int MAX_LANES = 4096;
    private static final int MAX_WAITING = 1 << 17;

    private final ConnectionManager manager;
    /** Is keyed by a renewal's words, so that the next round's takes the place of one that still waits. */
    private final Map<List<Object>, CommandData<?, ?>> waiting = new LinkedHashMap<>();
    private int lanes;
    private boolean growing;

    RedissonLanes(ConnectionManager manager) {
        this.manager = manager;
    }

    /** Tells whether a renewal failed for want of a connection, as at an agent that is full. */
    static boolean foundNoLane(Throwable error) {
        return error instanceof RedisConnectionException || String.valueOf(error.getMessage()).startsWith("ERR max number of clients");
    }

    synchronized void add(CommandData<?, ?> renewal) {
        if (waiting.size() >= MAX_WAITING) {
            renewal.tryFailure(new RedisException(MAX_WAITING + " renewals wait already"));
            return;
        }
        waiting.put(List.of(renewal.getParams()), renewal);
        if (!growing) {
            grow();
        }
    }

    private synchronized void grow() {
        growing = hasWork();
        if (!growing) {
            return;
        }
        int room = Math.min(waiting.size(), Math.min(MAX_GROWTH, MAX_LANES - lanes));
        for (int more = Math.min(Math.max(lanes, 1), room); more > 0; more--) {
            lanes++;
            manager.getServiceManager().getGroup().execute(() -> sendNext(null));
        }
        manager.getServiceManager().getGroup().schedule(this::grow, GROWTH_MILLIS, TimeUnit.MILLISECONDS);
    }

    private boolean hasWork() {
        return !waiting.isEmpty() && !manager.getServiceManager().isShuttingDown();
    }

    /** Gives null to a lane that is to end. */
    private synchronized CommandData<?, ?> take() {
        if (!hasWork()) {
            lanes--;
            return null;
        }
        Iterator<CommandData<?, ?>> oldest = waiting.values().iterator();
        CommandData<?, ?> renewal = oldest.next();
        oldest.remove();
        return renewal;
    }

    /** The lane's last connection may be null, or broken. {@link RedissonGate} times each renewal. */
    private void sendNext(RedisConnection last) {
        CommandData<?, ?> renewal = take();
        boolean keeps = renewal != null && last != null && last.isActive();
        if (last != null && !keeps) {
            last.closeAsync();
        }
        if (renewal == null) {
            return;
        }
        (keeps ? CompletableFuture.completedFuture(last) : connect()).whenComplete((connection, failure) -> {
            renewal.getPromise().whenCompleteAsync((reply, error) -> sendNext(connection), manager.getServiceManager().getGroup());
            if (failure != null) {
                renewal.tryFailure(new RedisConnectionException("no lane could be opened", failure));
                return;
            }
            connection.send(renewal).addListener(write -> {
                if (!write.isSuccess()) {
                    renewal.tryFailure(new RedisConnectionException("the lane is broken", write.cause()));
                }
            });
        });
    }

    private CompletableFuture<RedisConnection> connect() {
        return manager.getEntry(0).getClient().connectAsync().toCompletableFuture();
    }
}
