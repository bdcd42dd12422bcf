package io.regrid.redis;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/**
 * regrid's own commands, through the agent. It is safe for concurrent use, and has connections of its own.
 *
 * <p>A value is a byte[], or anything else as its text. The options of a method are the words of its command, such as
 * {@code "IFVER", 7}. A call that fails throws a {@link RegridException}, which {@link Outcomes} reads.
 */
public final class Registers implements AutoCloseable {
    /** A register's state. An absent one has version 0, and null for its data. */
    public record Value(long version, byte[] data) {
        public String text() {
            return data == null ? null : new String(data, StandardCharsets.UTF_8);
        }
    }

    /** A write's outcome. It is not applied if a condition did not hold. Only an add has a number. */
    public record Result(boolean applied, long version, long number) {}

    /** What became of a write. If it ran, its reply is as {@link #call} would have given it. */
    public record Resolution(boolean ran, Object reply) {}

    /** What a lease guards. */
    @FunctionalInterface
    public interface Work<T, E extends Exception> {
        T run(Lease lease) throws E;
    }

    /** Under a caller's id, which may have been sent before, the agent gives a refusal such as OOM as an UNKNOWN with these words. */
    private static final String QUOTES_REFUSAL = " (this try got ";

    private final Links links;
    /** The caller's id for its write, or null to leave that to the agent. */
    private final String id;

    public Registers(Agent agent) {
        this(new Links(agent), null);
    }

    private Registers(Links links, String id) {
        this.links = links;
        this.id = id;
    }

    /**
     * Returns a view for one write, which may then be repeated or resolved even if the agent or this process dies.
     * Make the id with {@link Outcomes#newId}.
     */
    public Registers withId(String id) {
        return new Registers(links, Objects.requireNonNull(id));
    }

    public Value get(String key) {
        return valueOf(links.call(List.of("REG.GET", key), Duration.ZERO, null));
    }

    /** Is {@link #get}, once the version is another or the time is up. */
    public Value await(String key, long version, Duration timeout) {
        return valueOf(links.call(List.of("REG.WAIT", key, version, timeout.toMillis()), timeout, null));
    }

    public Result set(String key, Object value, Object... options) {
        return write(options, "REG.SET", key, value);
    }

    public Result add(String key, long delta, Object... options) {
        return write(options, "REG.ADD", key, delta);
    }

    public Result patch(String key, int offset, Object data, Object... options) {
        return write(options, "REG.PATCH", key, offset, data);
    }

    public Result delete(String key, Object... options) {
        return write(options, "REG.DEL", key);
    }

    /** Runs any command that leaves its connection as it is. The reply is null, a Long, a byte[], or a List of these. */
    public Object call(Object... words) {
        return links.call(commandOf(id, words), Duration.ZERO, id);
    }

    /** Runs a write of that key under a new id, which outlives the agent. */
    Object callWithNewId(String key, Object... words) {
        String newId = Outcomes.newId();
        try {
            return links.callFirst(commandOf(newId, words), newId);
        } catch (RegridException e) {
            if (!e.getMessage().contains(QUOTES_REFUSAL)) {
                throw e;
            }
        }
        try { // An earlier attempt of the agent's may have run.
            return links.call(List.of("REG.RESOLVE", key, newId), Duration.ZERO, newId);
        } catch (RegridException noReply) { // Under the agent's id a refusal is plain, and this machine's clock does not matter.
            return call(words);
        }
    }

    private static List<Object> commandOf(String id, Object[] words) {
        List<Object> command = new ArrayList<>(id == null ? List.of() : List.of("ONCE", id));
        Collections.addAll(command, words);
        return command;
    }

    /** Settles a write whose outcome is unknown. If it has not run, it never will. One that failed throws its own error. */
    public Resolution resolve(String key, String writeId) {
        try {
            return new Resolution(true, links.call(List.of("REG.RESOLVE", key, writeId), Duration.ZERO, writeId));
        } catch (RegridException e) {
            if (!e.code().equals("NOTAPPLIED")) {
                throw e;
            }
            return new Resolution(false, null);
        }
    }

    /** Takes a lease unless it is held. It is the caller's to renew and release. */
    public Optional<Lease> acquire(String key, String holder, Duration ttl) {
        // Under the caller's id the grant may be an old one, of which nothing is known to remain until it is renewed.
        Lease.Moment asked = id == null ? Lease.Moment.now() : null;
        Result grant = write(new Object[0], "LEASE.ACQUIRE", key, holder, Lease.millis(ttl));
        return grant.applied() ? Optional.of(new Lease(withoutId(), key, grant.version(), asked, ttl)) : Optional.empty();
    }

    /**
     * Waits in line for a lease, renews it during the work, and releases it. A caller that fails or gives up
     * leaves the line, and releases any grant that was under way.
     *
     * @throws TimeoutException if the lease has not come within {@code wait}
     * @throws LeaseLostException if it has ended before the work
     */
    public <T, E extends Exception> T withLease(String key, String holder, Duration ttl, Duration wait, Work<T, E> work)
        throws E, InterruptedException, TimeoutException {
        try (Lease.Keeper keeper = new Waiter(withoutId(), key, holder, ttl).take(wait).keep()) {
            return work.run(keeper.lease());
        }
    }

    private Registers withoutId() {
        return new Registers(links, null);
    }

    private Result write(Object[] options, Object... words) {
        List<Object> command = new ArrayList<>(List.of(words));
        Collections.addAll(command, options);
        List<?> reply = (List<?>) call(command.toArray());
        long number = reply.size() > 2 && reply.get(2) instanceof Long sum ? sum : 0;
        return new Result(reply.get(0).equals(1L), (Long) reply.get(1), number);
    }

    private static Value valueOf(Object reply) {
        List<?> state = (List<?>) reply;
        return new Value((Long) state.get(0), (byte[]) state.get(1));
    }

    /** Closes the connections, which its views share. */
    @Override
    public void close() {
        links.close();
    }
}
