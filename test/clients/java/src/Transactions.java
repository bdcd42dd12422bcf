import io.regrid.redis.ForJedis;
import io.regrid.redis.ForLettuce;
import io.regrid.redis.ForRedisson;
import io.regrid.redis.ForSpring;
import io.regrid.redis.Outcomes;
import io.regrid.redis.Registers;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.logging.LogManager;
import org.redisson.Redisson;
import org.redisson.api.BatchOptions;

/** Restarts the agent within each library's transactions, none of which may then run in part, or without its guard. */
final class Transactions {
    private static AgentProcess agent;
    private static Registers other;

    /** Adds one to each of two keys, and calls {@code between} on the way. It reports whether it has committed. */
    interface Transaction {
        boolean run(String first, String second, Runnable between);
    }

    public static void main(String[] args) {
        LogManager.getLogManager().reset(); // Lettuce tells of each reconnection.
        int status = 0;
        try (AgentProcess started = new AgentProcess(Duration.ofSeconds(30), "--addr", "127.0.0.1:" + System.getenv("OPEN_PORT"))) {
            agent = started;
            other = new Registers(agent.address());
            lettuce();
            spring();
            jedis();
            redisson();
            System.out.println("no restart of the agent tears a transaction");
        } catch (Exception | AssertionError e) {
            e.printStackTrace();
            status = 1;
        }
        System.exit(status);
    }

    private static void lettuce() {
        var connection = ForLettuce.client(agent.address()).connect();
        var c = connection.sync();
        check("Lettuce's WATCH", connection::isOpen, (first, second, between) -> {
            c.watch(first);
            between.run();
            c.multi();
            c.incr(first);
            c.incr(second);
            return !c.exec().wasDiscarded();
        });
        check("Lettuce's MULTI", connection::isOpen, (first, second, between) -> {
            c.multi();
            c.incr(first);
            between.run();
            c.incr(second);
            return !c.exec().wasDiscarded();
        });
    }

    private static void spring() {
        var factory = ForSpring.connectionFactory(agent.address());
        factory.afterPropertiesSet();
        check("Spring's WATCH", waitsASecond(), (first, second, between) -> {
            try (var c = factory.getConnection()) {
                c.watch(first.getBytes());
                between.run();
                c.multi();
                c.stringCommands().incr(first.getBytes());
                c.stringCommands().incr(second.getBytes());
                return c.exec() != null;
            }
        });
    }

    private static void jedis() {
        var jedis = ForJedis.client(agent.address());
        check("Jedis's WATCH", () -> true, (first, second, between) -> {
            try (var t = jedis.transaction(false)) {
                t.watch(first);
                between.run();
                t.multi();
                t.incr(first);
                t.incr(second);
                return t.exec() != null;
            }
        });
    }

    private static void redisson() {
        var redisson = Redisson.create(ForRedisson.config(agent.address()));
        check("Redisson's batch", waitsASecond(), (first, second, between) -> {
            var batch = redisson.createBatch(BatchOptions.defaults().executionMode(BatchOptions.ExecutionMode.REDIS_WRITE_ATOMIC));
            batch.getAtomicLong(first).incrementAndGetAsync();
            between.run();
            batch.getAtomicLong(second).incrementAndGetAsync();
            return batch.execute() != null;
        });
    }

    /** Is for a library that does not tell when it has connected anew. */
    private static BooleanSupplier waitsASecond() {
        return () -> sleep(1500);
    }

    private static void check(String name, BooleanSupplier reconnected, Transaction transaction) {
        String first = "{" + UUID.randomUUID() + "}";
        String second = first + "2";
        boolean committed = false;
        boolean unknown = false;
        try {
            committed = transaction.run(first, second, () -> restart(reconnected));
        } catch (RuntimeException e) {
            unknown = Outcomes.isUnknown(e);
        }
        long count = eventually(() -> other.add(first, 0).number());
        boolean untrue = committed ? count != 1 : !unknown && count != 0;
        if (untrue || count != other.add(second, 0).number() || name.endsWith("WATCH") && count != 0) {
            throw new IllegalStateException(name + " left " + count + " and " + other.get(second).text() + ", committed: " + committed);
        }
        eventually(() -> transaction.run(first, second, () -> { }) ? 1 : -1);
    }

    private static void restart(BooleanSupplier reconnected) {
        sleep(100); // for the commands that are not awaited
        agent.close();
        try {
            agent.start();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        eventually(() -> sleep(100) && reconnected.getAsBoolean() ? 1 : -1);
    }

    /** Repeats a call until it gives no error and no negative number. */
    private static long eventually(LongSupplier call) {
        for (Instant limit = Instant.now().plusSeconds(60); Instant.now().isBefore(limit); sleep(50)) {
            try {
                long got = call.getAsLong();
                if (got >= 0) {
                    return got;
                }
            } catch (RuntimeException e) {
                continue;
            }
        }
        throw new AssertionError("the library does not recover");
    }

    private static boolean sleep(long millis) {
        LockSupport.parkNanos(millis * 1_000_000);
        return true;
    }
}
