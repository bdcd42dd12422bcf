import io.github.bucket4j.Bucket;
import io.github.bucket4j.BucketConfiguration;
import io.github.bucket4j.redis.jedis.Bucket4jJedis;
import io.regrid.redis.Agent;
import io.regrid.redis.ForJedis;
import io.regrid.redis.ForLettuce;
import io.regrid.redis.ForRedisson;
import io.regrid.redis.ForSpring;
import io.regrid.redis.Outcomes;
import io.regrid.redis.RegridException;
import io.regrid.redis.Registers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.LogManager;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.provider.redis.spring.RedisLockProvider;
import org.redisson.Redisson;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.integration.redis.util.RedisLockRegistry;

/** Counts and locks with each library, through five kills and five freezes of nodes and of the agent. */
final class Faults {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** A lock whose release was lost lasts for so long. */
    private static final Duration LOCK_TIME = Duration.ofSeconds(5);
    private static final long TOKENS = 1_000_000_000;
    private static final List<Caller> CALLERS = new ArrayList<>();
    private static volatile String broken;

    /** Repeats one call in a thread of its own. */
    static final class Caller {
        final String name;
        final AtomicLong successes = new AtomicLong();
        final AtomicLong unknowns = new AtomicLong();

        Caller(String name) {
            this.name = name;
        }

        /** The call gives a count that it has raised by one. Only an outcome that was called unknown can explain one more. */
        void count(Callable<Long> call) {
            for (long last = 0, doubts = 0; broken == null; pause()) {
                try {
                    long count = call.call();
                    if (count <= last || count > last + 1 + doubts) {
                        broken = name + " counted " + count + " after " + last + ", with " + doubts + " writes in doubt";
                    }
                    doubts -= count - last - 1;
                    last = count;
                    successes.incrementAndGet();
                } catch (Exception e) {
                    if (Outcomes.isUnknown(e)) {
                        doubts++;
                        unknowns.incrementAndGet();
                    }
                }
            }
        }
    }

    public static void main(String[] args) {
        LogManager.getLogManager().reset(); // Lettuce tells of each reconnection.
        try {
            run();
        } catch (Exception e) {
            e.printStackTrace();
            broken = e.toString();
        }
        CALLERS.forEach(c -> System.out.println(c.name + ": " + c.successes + " successes, and " + c.unknowns + " unknown outcomes"));
        System.out.println(broken == null ? "every count was exact" : broken);
        System.exit(broken == null ? 0 : 1);
    }

    private static void run() throws Exception {
        Process rig = new ProcessBuilder(System.getenv("RIG")).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (BufferedReader told = rig.inputReader(); PrintWriter orders = new PrintWriter(rig.outputWriter(), true);
            AgentProcess agent = new AgentProcess(Duration.ofSeconds(1), "--addr", String.join(",", List.of(told.readLine().split(" ")).subList(0, 3)))) {
            startCallers(agent.address());
            startService(agent.address());
            for (String fault : List.of("kill 0", "freeze 1", "kill 2", "freeze 0", "kill 1", "freeze 2")) {
                for (String order : List.of(fault, "mend")) {
                    awaitProgress();
                    orders.println(order);
                    told.readLine();
                }
            }
            for (int i = 0; i < 2; i++) {
                awaitProgress();
                agent.close();
                agent.start();
                awaitProgress();
                agent.signal("STOP");
                Thread.sleep(agent.address().patience().plusSeconds(2).toMillis());
                agent.signal("CONT");
            }
            awaitProgress();
        }
    }

    private static void awaitProgress() throws InterruptedException {
        Instant limit = Instant.now().plus(PATIENCE);
        for (Caller caller : CALLERS) {
            for (long since = caller.successes.get(); caller.successes.get() < since + 2 && broken == null; Thread.sleep(10)) {
                if (Instant.now().isAfter(limit)) {
                    throw new IllegalStateException(caller.name + " makes no progress");
                }
            }
        }
    }

    private static void pause() {
        LockSupport.parkNanos(1_000_000);
    }

    private static void counts(String name, Callable<Long> call) {
        Caller caller = new Caller(name);
        CALLERS.add(caller);
        new Thread(() -> caller.count(call)).start();
    }

    /** Two threads take turns at a lock. The call gives what releases it, or null if it is held. */
    private static void excludes(String name, Callable<Callable<Runnable>> newTaker) throws Exception {
        Caller caller = new Caller(name);
        CALLERS.add(caller);
        AtomicInteger inside = new AtomicInteger();
        for (int i = 0; i < 2; i++) {
            Callable<Runnable> take = newTaker.call();
            new Thread(() -> {
                for (; broken == null; pause()) {
                    takeTurn(caller, take, inside);
                }
            }).start();
        }
    }

    private static void takeTurn(Caller caller, Callable<Runnable> take, AtomicInteger inside) {
        try {
            Instant lasts = Instant.now().plus(LOCK_TIME);
            Runnable release = take.call();
            if (release == null || Instant.now().isAfter(lasts.minusSeconds(3))) { // which is left to expire, since it may have
                return;
            }
            if (inside.incrementAndGet() > 1) {
                broken = caller.name + " had two holders";
            }
            pause();
            inside.decrementAndGet();
            release.run();
            caller.successes.incrementAndGet();
        } catch (Exception e) {
            caller.unknowns.addAndGet(Outcomes.isUnknown(e) ? 1 : 0);
        }
    }

    private static void startCallers(Agent agent) throws Exception {
        var jedis = ForJedis.client(agent);
        var lettuce = ForLettuce.client(agent).connect().sync();
        var redisson = Redisson.create(ForRedisson.config(agent));
        var spring = ForSpring.connectionFactory(agent);
        spring.afterPropertiesSet();
        spring.start();
        var template = new StringRedisTemplate(spring);
        var registers = new Registers(agent);
        Bucket bucket = Bucket4jJedis.casBasedBuilder(jedis).build().getProxy("bucket".getBytes(StandardCharsets.UTF_8),
            () -> BucketConfiguration.builder().addLimit(limit -> limit.capacity(TOKENS).refillIntervally(1, Duration.ofDays(1))).build());
        for (int i = 0; i < 3; i++) {
            String key = ":" + i;
            counts("Jedis", () -> jedis.incr("jedis" + key));
            counts("Lettuce", () -> lettuce.incr("lettuce" + key));
            counts("Redisson", () -> redisson.getAtomicLong("redisson" + key).incrementAndGet());
            counts("Spring Data Redis", () -> template.opsForValue().increment("spring" + key));
        }
        counts("Bucket4j", () -> TOKENS - bucket.tryConsumeAndReturnRemaining(1).getRemainingTokens());
        counts("Registers", () -> registers.add("registers", 1).number());
        counts("Registers, with ids of its own", () -> addOnce(registers));
        excludes("Spring's lock registry", () -> {
            Lock lock = new RedisLockRegistry(spring, "registry", LOCK_TIME).obtain("lock");
            return () -> lock.tryLock() ? lock::unlock : null;
        });
        excludes("ShedLock", () -> () -> new RedisLockProvider(spring).lock(new LockConfiguration(Instant.now(), "job", LOCK_TIME, Duration.ZERO))
            .map((SimpleLock lock) -> (Runnable) lock::unlock).orElse(null));
    }

    /** Starts the example, as ../../run.sh has built it. It may leave no doubt, and give no error. */
    private static void startService(Agent agent) throws IOException {
        String built = System.getenv("SERVICE");
        Process service = new ProcessBuilder("java", "-cp", built + "/classes:" + built + "/dependency/*", "Rides", agent.host() + ":" + agent.port(), "0")
            .redirectError(ProcessBuilder.Redirect.INHERIT).start();
        Runtime.getRuntime().addShutdownHook(new Thread(service::destroyForcibly));
        var post = HttpRequest.newBuilder(URI.create(service.inputReader().readLine().split(" ")[2])).POST(HttpRequest.BodyPublishers.noBody()).build();
        HttpClient http = HttpClient.newHttpClient();
        counts("The service of the release archive", () -> {
            try {
                return Long.parseLong(http.send(post, HttpResponse.BodyHandlers.ofString()).body().strip());
            } catch (IOException | NumberFormatException e) {
                broken = "the service gave " + e;
                throw e;
            }
        });
    }

    /** Leaves no doubt, whatever becomes of the agent. */
    private static long addOnce(Registers registers) {
        String id = Outcomes.newId();
        try {
            return registers.withId(id).add("own", 1).number();
        } catch (RegridException first) {
            for (;; pause()) {
                try {
                    Registers.Resolution resolution = registers.resolve("own", Outcomes.unknownId(first).orElseThrow());
                    return resolution.ran() ? (Long) ((List<?>) resolution.reply()).get(2) : addOnce(registers);
                } catch (RegridException again) {
                    if (!Outcomes.unknownId(again).equals(Optional.of(id))) {
                        broken = "resolving " + id + " gave " + again;
                    }
                }
            }
        }
    }
}
