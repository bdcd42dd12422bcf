package io.regrid.redis;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;

/** Sets Lettuce up for the agent. Left to itself, it would send each unanswered command again on its next connection. */
public final class ForLettuce {
    private ForLettuce() {}

    /** Returns a client whose {@code connect()} reaches the agent. */
    public static RedisClient client(Agent agent) {
        RedisURI.Builder uri = RedisURI.Builder.redis(agent.host(), agent.port()).withTimeout(agent.patience());
        if (agent.password() != null) {
            uri.withAuthentication(agent.username() == null ? "default" : agent.username(), agent.password());
        }
        RedisClient client = RedisClient.create(uri.build());
        client.setOptions(options().build());
        return client;
    }

    /** Returns its options, for Spring's {@code LettuceClientConfiguration} or a client of your own. */
    public static ClientOptions.Builder options() {
        // A replayFilter would not do: it spares the commands that have been written.
        return ClientOptions.builder().disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS);
    }
}
