package io.regrid.redis;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.TransactionResult;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.CommandWrapper;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;

/** Writes a whole transaction to one of Lettuce's sockets, or aborts it unless each of its WATCHes has been written there too. */
final class LettuceGate extends ChannelOutboundHandlerAdapter {
    /** The WATCHes of one transaction. */
    static final class Guards {
        private int asked;

        <K, V, T> RedisCommand<K, V, T> add(RedisCommand<K, V, T> watch) {
            asked++;
            return new Watch<>(watch, this);
        }

        /** Asks for one that no socket will see. */
        void doom() {
            asked++;
        }

        boolean isSet() {
            return asked > 0;
        }
    }

    private static final class Watch<K, V, T> extends CommandWrapper<K, V, T> {
        private final Guards guards;

        Watch(RedisCommand<K, V, T> watch, Guards guards) {
            super(watch);
            this.guards = guards;
        }
    }

    /** An EXEC with its transaction, whose steps fail with it. */
    static final class Commit<K, V, T> extends CommandWrapper<K, V, T> {
        private final List<RedisCommand<?, ?, ?>> steps;
        private final Guards guards;

        Commit(RedisCommand<K, V, T> exec, List<RedisCommand<?, ?, ?>> steps, Guards guards) {
            super(exec);
            this.steps = steps;
            this.guards = guards;
            onComplete((reply, error) -> {
                if (error != null) {
                    steps.forEach(step -> step.completeExceptionally(error));
                }
            });
        }

        /** Spring throws a step's error for its whole transaction, whose other steps have run. */
        @Override
        public void complete() {
            if (steps.size() > 1 && getOutput().get() instanceof TransactionResult replies) {
                replies.stream().filter(Throwable.class::isInstance).forEach(error -> Outcomes.markPartial((Throwable) error));
            }
            super.complete();
        }
    }

    /** Lettuce would leave out a command that has timed out or been cancelled by the time that it is written. */
    private static final class Certain<K, V, T> extends CommandWrapper<K, V, T> {
        Certain(RedisCommand<K, V, T> command) {
            super(command);
        }

        @Override
        public boolean isDone() {
            return false;
        }
    }

    /** The last transaction that has had WATCHes written here, and their number. */
    private Guards guards;
    private int written;

    static RedisCommand<String, String, String> unwatch() {
        return bare(CommandType.UNWATCH);
    }

    private static RedisCommand<String, String, String> bare(CommandType type) {
        return new Command<>(type, new StatusOutput<>(StringCodec.UTF8));
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.write(message instanceof RedisCommand<?, ?, ?> command ? admit(command) : message, promise);
    }

    private Object admit(RedisCommand<?, ?, ?> command) {
        Watch<?, ?, ?> watch = CommandWrapper.unwrap(command, Watch.class);
        if (watch != null) {
            written = watch.guards == guards ? written + 1 : 1;
            guards = watch.guards;
            return new Certain<>(command);
        }
        Commit<?, ?, ?> commit = CommandWrapper.unwrap(command, Commit.class);
        if (commit == null) {
            return command;
        }
        if (command.isDone() || commit.guards.asked != (commit.guards == guards ? written : 0)) {
            command.completeExceptionally(new RedisCommandExecutionException("EXECABORT Transaction discarded because of a lost WATCH or an earlier error."));
            return unwatch();
        }
        List<RedisCommand<?, ?, ?>> whole = new ArrayList<>(List.of(bare(CommandType.MULTI)));
        commit.steps.forEach(step -> whole.add(new Certain<>(step)));
        whole.add(new Certain<>(command));
        return whole;
    }
}
