package io.regrid.redis;

import org.redisson.config.Config;

/** Sets Redisson up for the agent. Left to itself, it would send a command up to four more times, and go on with an atomic batch on its next connection. */
public final class ForRedisson {
    private ForRedisson() {}

    /** Returns what {@code Redisson.create} takes. */
    public static Config config(Agent agent) {
        Config config = new Config().setUsername(agent.username()).setPassword(agent.password()).setNettyHook(new RedissonTransactions());
        String host = agent.host().contains(":") ? "[" + agent.host() + "]" : agent.host();
        config.useSingleServer()
            .setAddress("redis://" + host + ":" + agent.port())
            .setRetryAttempts(0)
            .setTimeout((int) agent.patience().toMillis());
        return config;
    }
}
