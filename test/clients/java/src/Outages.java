import io.regrid.redis.Agent;
import io.regrid.redis.ForJedis;
import io.regrid.redis.Outcomes;
import io.regrid.redis.Registers;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.logging.LogManager;
import redis.clients.jedis.UnifiedJedis;

/** Runs the libraries through faults that outlast their own timers, or invite their resends. The cases wait side by side. */
final class Outages {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    interface Case {
        void run(Scene scene) throws Exception;
    }

    interface Action {
        void run() throws Exception;
    }

    /** A case's own relay and hash tag, and a client that goes past the relay. */
    record Scene(Relay relay, String key, Agent direct, UnifiedJedis other) {
        Agent agent() {
            return relay.address();
        }

        /** Gives the agent less time than it has, for a case that waits for the jar's timeout. */
        Agent hasty() {
            return agent().withTimeout(Duration.ofSeconds(4));
        }
    }

    public static void main(String[] args) throws Exception {
        LogManager.getLogManager().reset(); // Lettuce tells of each reconnection.
        String node = "127.0.0.1:" + System.getenv("OPEN_PORT");
        want(0, new ProcessBuilder(System.getenv("REGRID"), "configure", "--addr", node, "--channels", "redisson_").start().waitFor());
        Map<String, Case> cases = new TreeMap<>(RedissonOutages.CASES);
        cases.putAll(LettuceOutages.CASES);
        cases.put("a waiter releases a grant whose reply was lost", Outages::waiterReleases);
        cases.putAll(PopOutages.cases());
        List<String> failed;
        try (AgentProcess agent = new AgentProcess(Duration.ofSeconds(30), "--addr", node)) {
            failed = run(cases, agent.address());
        }
        System.out.println(failed.isEmpty() ? "the libraries were right in " + cases.size() + " cases of faults" : "failed: " + failed);
        System.exit(failed.isEmpty() ? 0 : 1);
    }

    private static List<String> run(Map<String, Case> cases, Agent agent) throws IOException, InterruptedException {
        Map<String, Future<?>> runs = new TreeMap<>();
        for (var named : cases.entrySet()) {
            Scene scene = new Scene(new Relay(agent), "{" + UUID.randomUUID() + "}", agent, ForJedis.client(agent));
            runs.put(named.getKey(), inBackground(() -> named.getValue().run(scene)));
        }
        List<String> failed = new ArrayList<>();
        for (var run : runs.entrySet()) {
            try {
                run.getValue().get(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS);
            } catch (ExecutionException | TimeoutException e) {
                failed.add(run.getKey());
                System.out.println("FAIL " + run.getKey() + ": " + e);
                e.printStackTrace();
            }
        }
        return failed;
    }

    private static void waiterReleases(Scene s) throws Exception {
        s.relay().loseReplyTo("LEASE.ACQUIRE");
        failureOf(() -> new Registers(s.agent()).withLease(s.key(), "me", Duration.ofHours(1), PATIENCE, lease -> null));
        eventually(() -> !s.other().exists(s.key()));
    }

    static Future<?> inBackground(Action action) {
        return Executors.newSingleThreadExecutor().submit(() -> {
            action.run();
            return null;
        });
    }

    /** Repeats a call until it gives true, and no error. */
    static void eventually(Callable<Boolean> call) throws Exception {
        Exception last = null;
        for (Instant limit = Instant.now().plus(PATIENCE); Instant.now().isBefore(limit); Thread.sleep(50)) {
            try {
                if (call.call()) {
                    return;
                }
            } catch (RuntimeException e) {
                last = e;
            }
        }
        throw new IllegalStateException("it has not come about", last);
    }

    static Exception failureOf(Action call) {
        try {
            call.run();
        } catch (Exception e) {
            return e;
        }
        throw new IllegalStateException("the call did not fail");
    }

    static void wantUnknown(boolean unknown, Action call) {
        Exception failure = failureOf(call);
        if (Outcomes.isUnknown(failure) != unknown) {
            throw new IllegalStateException("isUnknown gave " + !unknown, failure);
        }
    }

    static void want(Object wanted, Object got) {
        if (!Objects.equals(wanted, got)) {
            throw new IllegalStateException("got " + got + ", want " + wanted);
        }
    }
}
