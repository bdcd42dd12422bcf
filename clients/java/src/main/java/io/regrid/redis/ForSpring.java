package io.regrid.redis;

import org.springframework.data.redis.connection.RedisStandaloneConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;

/** Sets Spring Data Redis up for the agent, with {@link ForLettuce}'s settings. */
public final class ForSpring {
    private ForSpring() {}

    /** Returns a factory for a {@code @Bean}. Outside a container, call its {@code afterPropertiesSet}. */
    public static LettuceConnectionFactory connectionFactory(Agent agent) {
        var address = new RedisStandaloneConfiguration(agent.host(), agent.port());
        address.setUsername(agent.username());
        address.setPassword(agent.password());
        return new LettuceConnectionFactory(address, LettuceClientConfiguration.builder()
            .clientOptions(ForLettuce.OPTIONS).clientResources(ForLettuce.RESOURCES).commandTimeout(agent.patience()).build());
    }
}
