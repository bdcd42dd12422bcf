package io.regrid.redis;

import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.redisson.api.RFuture;
import org.redisson.client.codec.Codec;
import org.redisson.client.protocol.RedisCommand;
import org.redisson.client.protocol.RedisCommands;
import org.redisson.command.CommandAsyncExecutor;
import org.redisson.command.CommandAsyncService;
import org.redisson.misc.CompletableFutureWrapper;

/**
 * Runs the scripts that renew Redisson's locks. Redisson goes through their slots in turn, and stops at an error. So one slot
 * without a majority would let the locks of all later ones expire.
 */
final class RedissonRenewals extends CommandAsyncService {
    /** A renewal that takes longer goes on beside the next. */
    private static final long TURN_MILLIS = 100;

    RedissonRenewals(CommandAsyncExecutor executor) {
        super(executor, false);
    }

    /** The reply only says which locks need no more renewals. Without it, none is given up. */
    @Override
    @SuppressWarnings("unchecked")
    public <T> RFuture<T> syncedEval(String key, Codec codec, RedisCommand<T> type, String script, List<Object> keys, Object... params) {
        T allHeld = (T) (RedisCommands.EVAL_LONG_LIST.equals(type) ? Collections.nCopies(params.length, 1L) : List.copyOf(keys));
        return new CompletableFutureWrapper<>(super.syncedEval(key, codec, type, script, keys, params).toCompletableFuture().exceptionally(error -> {
            System.getLogger(RedissonRenewals.class.getName()).log(Level.WARNING, "the lock " + key + " could not be renewed", error);
            return allHeld;
        }).completeOnTimeout(allHeld, TURN_MILLIS, TimeUnit.MILLISECONDS));
    }
}
