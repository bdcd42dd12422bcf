package io.regrid.redis;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.CommandWrapper;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.protocol.TransactionalCommand;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;

/** Aborts a transaction whose socket is gone. Lettuce would go on with it on the next, where its WATCH and MULTI are unknown. */
final class LettuceTransactions implements NettyCustomizer {
    /** Is set from a WATCH to the end of its transaction. All sockets of one connection come from one Bootstrap, and so share it. */
    private static final AttributeKey<AtomicBoolean> WATCHING = AttributeKey.valueOf(LettuceTransactions.class, "watching");

    @Override
    public void afterBootstrapInitialized(Bootstrap bootstrap) {
        bootstrap.attr(WATCHING, new AtomicBoolean());
    }

    @Override
    public void afterChannelInitialized(Channel channel) {
        channel.pipeline().addLast(new Gate(channel.attr(WATCHING).get()));
    }

    /** Sees the commands of one socket before they are written. */
    private static final class Gate extends ChannelOutboundHandlerAdapter {
        private final AtomicBoolean watching;
        private boolean watchLost;
        private boolean inMulti;
        private boolean stepLost;

        Gate(AtomicBoolean watching) {
            this.watching = watching;
            this.watchLost = watching.get();
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            List<RedisCommand<?, ?, ?>> passed = new ArrayList<>(1);
            if (message instanceof RedisCommand<?, ?, ?> command) {
                admit(command, passed);
            } else if (message instanceof Collection<?> commands) {
                commands.forEach(command -> admit((RedisCommand<?, ?, ?>) command, passed));
            } else {
                context.write(message, promise);
                return;
            }
            if (passed.isEmpty()) {
                promise.trySuccess();
            } else {
                context.write(passed.size() == 1 ? passed.get(0) : passed, promise);
            }
        }

        private void admit(RedisCommand<?, ?, ?> command, List<RedisCommand<?, ?, ?>> passed) {
            String name = command.getType().toString().toUpperCase(Locale.ROOT);
            boolean isStep = CommandWrapper.unwrap(command, TransactionalCommand.class) != null || command instanceof TransactionalCommand;
            if (name.equals("MULTI") && watchLost && !inMulti) { // The agent aborts the transaction behind a WATCH that it has refused.
                passed.add(new Command<>(CommandType.WATCH, new StatusOutput<>(StringCodec.UTF8)));
            }
            if (!inMulti && (isStep || stepLost && name.equals("EXEC"))) {
                stepLost = true;
                command.completeExceptionally(new RedisCommandExecutionException("EXECABORT Transaction discarded because its connection was lost."));
            } else {
                passed.add(command);
            }
            note(name);
        }

        private void note(String name) {
            switch (name) {
                case "MULTI" -> inMulti = true;
                case "WATCH" -> watching.set(true);
                case "UNWATCH" -> {
                    if (!inMulti) {
                        unwatch();
                    }
                }
                case "EXEC", "DISCARD", "RESET" -> {
                    inMulti = false;
                    stepLost = false;
                    unwatch();
                }
                default -> { }
            }
        }

        private void unwatch() {
            watching.set(false);
            watchLost = false;
        }
    }
}
