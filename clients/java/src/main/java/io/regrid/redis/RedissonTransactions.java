package io.regrid.redis;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.redisson.client.NettyHook;
import org.redisson.client.RedisException;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.CommandsData;

/** Fails the steps of an atomic batch whose socket is gone. Redisson would send them on the next, where they would run alone. */
final class RedissonTransactions implements NettyHook {
    @Override
    public void afterBoostrapInitialization(Bootstrap bootstrap) {
        // Each socket is judged by itself.
    }

    @Override
    public void afterChannelInitialization(Channel channel) {
        channel.pipeline().addLast(new Gate());
    }

    /** Sees the commands of one socket before they are written. */
    private static final class Gate extends ChannelOutboundHandlerAdapter {
        private boolean inMulti;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (message instanceof CommandData<?, ?> command) {
                note(command);
            } else if (message instanceof CommandsData batch) {
                boolean opens = batch.getCommands().stream().anyMatch(command -> nameOf(command).equals("MULTI"));
                if (batch.isQueued() && !inMulti && !opens) {
                    var lost = new RedisException("EXECABORT Transaction discarded because its connection was lost.");
                    batch.tryFailure(lost);
                    promise.tryFailure(lost);
                    return;
                }
                batch.getCommands().forEach(this::note);
            }
            context.write(message, promise);
        }

        private void note(CommandData<?, ?> command) {
            switch (nameOf(command)) {
                case "MULTI" -> inMulti = true;
                case "EXEC", "DISCARD" -> inMulti = false;
                default -> { }
            }
        }

        private static String nameOf(CommandData<?, ?> command) {
            return command.getCommand().getName();
        }
    }
}
