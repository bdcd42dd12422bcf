package io.regrid.redis;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import org.redisson.client.BaseRedisPubSubListener;
import org.redisson.client.ChannelName;
import org.redisson.client.RedisConnection;
import org.redisson.client.RedisPubSubConnection;
import org.redisson.client.codec.StringCodec;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.RedisCommands;
import org.redisson.client.protocol.pubsub.PubSubMessage;
import org.redisson.client.protocol.pubsub.PubSubType;
import org.redisson.pubsub.CountDownLatchPubSub;

/** Has those who wait at a semaphore or a latch look again when Redisson has subscribed anew. They may have missed their message, and have no timeout. */
final class RedissonWaiters extends ChannelDuplexHandler {
    private static final String SEMAPHORE = "redisson_sc:";
    private static final String LATCH = "redisson_countdownlatch__channel__{";

    /** Redisson makes one for each socket, and puts the old one in its place if the socket replaces another. */
    private RedisConnection own;

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        own = RedisConnection.getFrom(context.channel());
        context.fireChannelRegistered();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise written) {
        Channel socket = context.channel();
        RedisPubSubConnection connection = RedisConnection.getFrom(socket);
        if (connection != own && message instanceof CommandData<?, ?> command && command.getCommand().getName().matches("S?SUBSCRIBE")) {
            for (Object word : command.getParams()) {
                ChannelName name = (ChannelName) word;
                if (name.toString().startsWith(SEMAPHORE)) { // The message says how many to wake.
                    onceSubscribed(socket, connection, name, () -> connection.onMessage(new PubSubMessage(name, (long) Integer.MAX_VALUE)));
                } else if (name.toString().startsWith(LATCH)) {
                    onceSubscribed(socket, connection, name, () -> openIfAtZero(socket, connection, name));
                }
            }
        }
        context.write(message, written);
    }

    private static void onceSubscribed(Channel socket, RedisPubSubConnection connection, ChannelName name, Runnable action) {
        class Once extends BaseRedisPubSubListener {
            private final ChannelFutureListener forget = closed -> connection.removeListener(name, this);

            @Override
            public void onStatus(PubSubType type, CharSequence channel) {
                socket.closeFuture().removeListener(forget);
                connection.removeListener(name, this);
                action.run();
            }
        }
        Once once = new Once();
        connection.addListener(name, once);
        socket.closeFuture().addListener(once.forget);
    }

    /** A latch's message leaves it open, so it must be true. If the count cannot be read, the next socket tries again. */
    private static void openIfAtZero(Channel socket, RedisPubSubConnection connection, ChannelName name) {
        String key = name.toString().substring(LATCH.length(), name.toString().length() - 1);
        connection.getRedisClient().connectAsync()
            .thenCompose(plain -> plain.<Boolean, Boolean>async(StringCodec.INSTANCE, RedisCommands.EXISTS, key).whenComplete((found, error) -> plain.closeAsync()))
            .whenComplete((counting, error) -> {
                if (error != null) {
                    socket.close();
                } else if (!counting) {
                    connection.onMessage(new PubSubMessage(name, CountDownLatchPubSub.ZERO_COUNT_MESSAGE));
                }
            });
    }
}
