package io.regrid.redis;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.redisson.api.RFuture;
import org.redisson.client.codec.Codec;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.RedisCommand;
import org.redisson.command.CommandAsyncExecutor;
import org.redisson.command.CommandAsyncService;
import org.redisson.misc.CompletableFutureWrapper;

/**
 * Runs the scripts that renew Redisson's locks. Redisson goes through their slots in turn, awaits each, and stops at an error. So slots
 * without a majority would let the locks of later ones expire. Here its round awaits nothing.
 */
final class RedissonRenewals extends CommandAsyncService {
    /** Redisson's action gives up the holds that the reply says are gone, and none that was taken since. So it may come late, or never. */
    private static final class Unawaited<T> extends CompletableFutureWrapper<T> {
        Unawaited(CompletableFuture<T> reply) {
            super(reply);
        }

        @Override
        public CompletionStage<Void> thenAccept(Consumer<? super T> action) {
            super.thenAccept(action);
            return CompletableFuture.completedFuture(null);
        }
    }

    private final RedissonLanes lanes;

    RedissonRenewals(CommandAsyncExecutor executor) {
        super(executor, false);
        lanes = new RedissonLanes(executor.getConnectionManager());
    }

    @Override
    public <T> RFuture<T> syncedEval(String key, Codec codec, RedisCommand<T> type, String script, List<Object> keys, Object... params) {
        List<Object> words = new ArrayList<>(List.of(script, keys.size()));
        words.addAll(keys);
        words.addAll(List.of(params));
        CompletableFuture<T> inLane = new CompletableFuture<>();
        // The pool's connections still serve when no new one can be had. A renewal may run twice.
        CompletableFuture<T> reply = inLane.exceptionallyCompose(
            error -> RedissonLanes.foundNoLane(error) ? super.syncedEval(key, codec, type, script, keys, params) : inLane);
        reply.exceptionally(error -> {
            System.getLogger(RedissonRenewals.class.getName()).log(Level.WARNING, "the lock " + key + " could not be renewed: " + error);
            return null;
        });
        lanes.add(new CommandData<>(inLane, codec, type, words.toArray()));
        return new Unawaited<>(reply);
    }
}
