package io.regrid.redis;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.StatefulRedisConnectionImpl;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.protocol.PushHandler;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.pubsub.PubSubEndpoint;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnectionImpl;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;

/** Sets Lettuce up for the agent. Left to itself, it would send each unanswered command again on its next connection, and go on with a transaction there. */
public final class ForLettuce {
    /** These take as long as their caller says. Lettuce keeps its connection at a timeout, so a pop would then take an element for nobody. */
    private static final Set<String> WAITS =
        Set.of("BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BLMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP", "REG.WAIT");
    /** Has the threads that all the clients share, which are daemons. */
    static final ClientResources RESOURCES = ClientResources.builder().nettyCustomizer(new NettyCustomizer() {
        @Override
        public void afterChannelInitialized(Channel channel) {
            channel.pipeline().addLast(new LettuceGate());
        }
    }).build();

    private static final class Client extends RedisClient {
        Client(RedisURI uri) {
            super(RESOURCES, uri);
        }

        @Override
        protected <K, V> StatefulRedisConnectionImpl<K, V> newStatefulRedisConnection(
            RedisChannelWriter writer, PushHandler pushes, RedisCodec<K, V> codec, Duration timeout) {
            return super.newStatefulRedisConnection(new LettuceTransactions(writer), pushes, codec, timeout);
        }

        @Override
        protected <K, V> StatefulRedisPubSubConnectionImpl<K, V> newStatefulRedisPubSubConnection(
            PubSubEndpoint<K, V> endpoint, RedisChannelWriter writer, RedisCodec<K, V> codec, Duration timeout) {
            return super.newStatefulRedisPubSubConnection(endpoint, new LettuceTransactions(writer), codec, timeout);
        }
    }

    private ForLettuce() {}

    /** Returns a client whose {@code connect()} reaches the agent. */
    public static RedisClient client(Agent agent) {
        RedisURI.Builder uri = RedisURI.Builder.redis(agent.host(), agent.port()).withTimeout(agent.patience());
        if (agent.password() != null) {
            uri.withAuthentication(agent.username() == null ? "default" : agent.username(), agent.password());
        }
        return client(uri.build(), options(agent));
    }

    static RedisClient client(RedisURI uri, ClientOptions options) {
        RedisClient client = new Client(uri);
        client.setOptions(options);
        return client;
    }

    static ClientOptions options(Agent agent) {
        TimeoutOptions.TimeoutSource timeouts = new TimeoutOptions.TimeoutSource() {
            @Override
            public long getTimeout(RedisCommand<?, ?, ?> command) {
                return WAITS.contains(command.getType().toString().toUpperCase(Locale.ROOT)) ? 0 : agent.patience().toMillis(); // 0 is none.
            }
        };
        // A replayFilter would not do: it spares the commands that have been written.
        return ClientOptions.builder().disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
            .timeoutOptions(TimeoutOptions.builder().timeoutSource(timeouts).build()).build();
    }
}
