package io.regrid.redis;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.resource.ClientResources;

/** Sets Lettuce up for the agent. Left to itself, it would send each unanswered command again on its next connection, and go on with a transaction there. */
public final class ForLettuce {
    /** A replayFilter would not do: it spares the commands that have been written. */
    static final ClientOptions OPTIONS = ClientOptions.builder().disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS).build();
    /** Has the threads that all the clients share, which are daemons. */
    static final ClientResources RESOURCES = ClientResources.builder().nettyCustomizer(new LettuceTransactions()).build();

    private ForLettuce() {}

    /** Returns a client whose {@code connect()} reaches the agent. */
    public static RedisClient client(Agent agent) {
        RedisURI.Builder uri = RedisURI.Builder.redis(agent.host(), agent.port()).withTimeout(agent.patience());
        if (agent.password() != null) {
            uri.withAuthentication(agent.username() == null ? "default" : agent.username(), agent.password());
        }
        RedisClient client = RedisClient.create(RESOURCES, uri.build());
        client.setOptions(OPTIONS);
        return client;
    }
}
