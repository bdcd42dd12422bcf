package io.regrid.redis;

import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisURI;
import java.time.Duration;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.data.redis.connection.RedisStandaloneConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;

/** Sets Spring Data Redis up for the agent, with {@link ForLettuce}'s settings. */
public final class ForSpring {
    /** Spring has one more timeout, for all commands, at which it closes a blocking pop's connection. This is its default. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    private ForSpring() {}

    /** Returns a factory for a {@code @Bean}. Outside a container, call its {@code afterPropertiesSet}. */
    public static LettuceConnectionFactory connectionFactory(Agent agent) {
        var address = new RedisStandaloneConfiguration(agent.host(), agent.port());
        address.setUsername(agent.username());
        address.setPassword(agent.password());
        return new LettuceConnectionFactory(address, LettuceClientConfiguration.builder()
            .clientOptions(ForLettuce.options(agent)).clientResources(ForLettuce.RESOURCES).commandTimeout(agent.patience().plus(LONGEST_WAIT)).build()) {
            /** Spring's own client has the address with all of the factory's settings, and has not connected. */
            @Override
            protected AbstractRedisClient createClient() {
                AbstractRedisClient stock = super.createClient();
                return ForLettuce.client((RedisURI) new DirectFieldAccessor(stock).getPropertyValue("redisURI"), stock.getOptions());
            }
        };
    }
}
