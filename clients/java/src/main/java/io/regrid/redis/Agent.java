package io.regrid.redis;

import java.time.Duration;

/**
 * Where a {@code regrid agent} listens, and how to log in there.
 *
 * @param username null for a role's password
 * @param password null for a cluster without credentials
 * @param timeout the agent's {@code --timeout}
 */
public record Agent(String host, int port, String username, String password, Duration timeout) {
    /** A library waits this much longer than the agent, so that it hears the outcome. */
    private static final Duration MARGIN = Duration.ofSeconds(2);

    public Agent {
        if (host == null || port < 1 || port > 65535 || timeout.isNegative() || timeout.toHours() > 1) {
            throw new IllegalArgumentException("an agent needs a host, a port and a timeout of up to an hour");
        }
        if (username != null && password == null) {
            throw new IllegalArgumentException("a user needs a password");
        }
    }

    /** Returns the agent on that loopback port, with its default timeout and no login. */
    public static Agent at(int port) {
        return new Agent("127.0.0.1", port, null, null, Duration.ofSeconds(5));
    }

    public Agent withLogin(String username, String password) {
        return new Agent(host, port, username, password, timeout);
    }

    public Agent withTimeout(Duration timeout) {
        return new Agent(host, port, username, password, timeout);
    }

    /** Returns for how long a client should await a reply. */
    public Duration patience() {
        return timeout.plus(MARGIN);
    }

    /** Leaves the password out. */
    @Override
    public String toString() {
        return "the agent at " + host + ":" + port;
    }
}
