package io.regrid.redis;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import org.redisson.Redisson;
import org.redisson.api.RedissonClient;
import org.redisson.client.NettyHook;
import org.redisson.client.handler.CommandsQueuePubSub;
import org.redisson.config.Config;
import org.redisson.renewal.LockRenewalScheduler;

/** Sets Redisson up for the agent. Left to itself, it would send a command up to four more times, and go on with an atomic batch on its next connection. */
public final class ForRedisson {
    private ForRedisson() {}

    public static RedissonClient client(Agent agent) {
        return client(config(agent));
    }

    /** Is {@code Redisson.create} for what {@link #config} has given, but one lock's outage holds up no other's renewal. */
    public static RedissonClient client(Config config) {
        Redisson client = (Redisson) Redisson.create(config);
        client.getServiceManager().register(new LockRenewalScheduler(new RedissonRenewals(client.getCommandExecutor())));
        return client;
    }

    /** Returns its settings, to which you may add your own. */
    public static Config config(Agent agent) {
        Config config = new Config().setUsername(agent.username()).setPassword(agent.password()).setNettyHook(new Hook(agent));
        String host = agent.host().contains(":") ? "[" + agent.host() + "]" : agent.host();
        config.useSingleServer()
            .setAddress("redis://" + host + ":" + agent.port())
            .setRetryAttempts(0)
            .setTimeout((int) agent.patience().toMillis());
        return config;
    }

    private record Hook(Agent agent) implements NettyHook {
        @Override
        public void afterBoostrapInitialization(Bootstrap bootstrap) {
            // Each socket is judged by itself.
        }

        @Override
        public void afterChannelInitialization(Channel channel) {
            boolean subscribes = channel.pipeline().get(CommandsQueuePubSub.class) != null;
            channel.pipeline().addLast(subscribes ? new RedissonWaiters() : new RedissonGate(agent.patience()));
        }
    }
}
