package io.regrid.redis;

import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisClient;

/** Sets Jedis up for the agent. Its plain client sends nothing twice, unless it is given a {@code RetryableCommandExecutor}. */
public final class ForJedis {
    private ForJedis() {}

    /** Returns a pooled client. */
    public static RedisClient client(Agent agent) {
        return RedisClient.builder().hostAndPort(agent.host(), agent.port()).clientConfig(config(agent).build()).build();
    }

    /** Returns its settings, for a client or a pool of your own. */
    public static DefaultJedisClientConfig.Builder config(Agent agent) {
        return DefaultJedisClientConfig.builder()
            .socketTimeoutMillis((int) agent.patience().toMillis())
            .user(agent.username())
            .password(agent.password());
    }
}
