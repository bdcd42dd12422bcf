import io.lettuce.core.RedisClient;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.IntegerOutput;
import io.regrid.redis.Agent;
import io.regrid.redis.ForJedis;
import io.regrid.redis.ForLettuce;
import io.regrid.redis.ForRedisson;
import io.regrid.redis.ForSpring;
import io.regrid.redis.Outcomes;
import io.regrid.redis.Registers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.logging.LogManager;
import org.redisson.Redisson;
import org.redisson.api.RedissonClient;
import org.springframework.data.redis.core.StringRedisTemplate;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.UnifiedJedis;

/** Tries each way of connecting: stock clients straight to the nodes, and through the agent with TLS and a password. */
final class Connections {
    private static final String SCRIPT = "return redis.call('INCRBY', KEYS[1], 2)";

    public static void main(String[] args) {
        LogManager.getLogManager().reset(); // Lettuce tells of each reconnection.
        try {
            straightToTheNodes(Integer.parseInt(System.getenv("OPEN_PORT")));
            throughTheAgent();
            unknownOutcomesHaveTheirIds();
            popsOutlastTheTimeout();
            System.out.println("every way of connecting works");
            System.exit(0);
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static void straightToTheNodes(int port) {
        check(redis.clients.jedis.RedisClient.create("127.0.0.1", port));
        check(redis.clients.jedis.RedisClusterClient.create(new HostAndPort("127.0.0.1", port)));
        check(RedisClient.create("redis://127.0.0.1:" + port).connect().sync());
        check(RedisClusterClient.create("redis://127.0.0.1:" + port).connect().sync());
    }

    private static void throughTheAgent() throws Exception {
        try (AgentProcess process = new AgentProcess(Duration.ofSeconds(30), "--addr", "127.0.0.1:" + System.getenv("SECURE_PORT"), "--ca", System.getenv("SECURE_CA"))) {
            Agent agent = process.address().withLogin(null, System.getenv("SECURE_PASSWORD"));
            check(ForJedis.client(agent));
            check(ForLettuce.client(agent).connect().sync());
            RedissonClient redisson = Redisson.create(ForRedisson.config(agent));
            want(1L, redisson.getAtomicLong("redisson").incrementAndGet());
            redisson.getSpinLock("spin").lock();
            redisson.getSpinLock("spin").unlock();
            want(false, Outcomes.isUnknown(failureOf(() -> redisson.getList("redisson").add("x"))));
            Registers registers = new Registers(agent);
            long version = registers.set("{r}", "10", "IFVER", 0).version();
            want(new Registers.Result(false, version, 10), registers.add("{r}", 5, "MAX", 12));
            want(true, registers.withLease("{r}lease", "me", Duration.ofMinutes(1), Duration.ofMinutes(1),
                lease -> registers.patch("{r}", 1, new byte[] {'1'}, "IFLEASE", lease.key(), lease.token()).applied()));
            want("11", registers.await("{r}", version, Duration.ofMinutes(1)).text());
            want(true, registers.delete("{r}").applied() && registers.get("{r}").data() == null);
            want(true, registers.acquire("{r}lease", "me", Duration.ofMinutes(1)).orElseThrow().release());
            want(false, Outcomes.isUnknown(failureOf(() -> new Registers(agent.withLogin(null, "wrong")).add("{r}", 1))));
        }
    }

    /** Each library wraps the agent's error in its own way. */
    private static void unknownOutcomesHaveTheirIds() throws Exception {
        try (AgentProcess process = new AgentProcess(Duration.ofSeconds(30), "--addr", "127.0.0.1:" + System.getenv("OPEN_PORT"))) {
            Agent agent = process.address();
            String id = "ahead.x:9000000000000000";
            var lettuce = ForLettuce.client(agent).connect().sync();
            var once = new CommandArgs<>(StringCodec.UTF8).add(id).add("INCR").add("k");
            for (Runnable write : List.<Runnable>of(
                () -> new Registers(agent).withId(id).add("k", 1),
                () -> ForJedis.client(agent).sendCommand(() -> "ONCE".getBytes(), id, "INCR", "k"),
                () -> lettuce.dispatch(() -> "ONCE".getBytes(), new IntegerOutput<>(StringCodec.UTF8), once))) {
                want(Optional.of(id), Outcomes.unknownId(failureOf(write)));
            }
            process.close();
            want(Optional.of(id), Outcomes.unknownId(failureOf(() -> new Registers(agent).withId(id).add("k", 1))));
        }
    }

    private static void popsOutlastTheTimeout() throws Exception {
        try (AgentProcess process = new AgentProcess(Duration.ofSeconds(30), "--addr", "127.0.0.1:" + System.getenv("OPEN_PORT"))) {
            Agent hasty = process.address().withTimeout(Duration.ofSeconds(2));
            var lettuce = ForLettuce.client(hasty).connect().sync();
            var spring = ForSpring.connectionFactory(hasty);
            spring.afterPropertiesSet();
            String key = UUID.randomUUID().toString();
            var pops = List.of(new FutureTask<>(() -> lettuce.blpop(60, key).getValue()),
                new FutureTask<>(() -> new StringRedisTemplate(spring).opsForList().leftPop(key, Duration.ofSeconds(60))));
            pops.forEach(pop -> new Thread(pop).start());
            Thread.sleep(hasty.patience().plusSeconds(1).toMillis());
            ForJedis.client(process.address()).rpush(key, "job", "job");
            for (var pop : pops) {
                want("job", pop.get());
            }
        }
    }

    private static void check(UnifiedJedis jedis) {
        for (int i = 0; i < 10; i++) {
            String key = UUID.randomUUID().toString();
            want(1L, jedis.incr(key));
            want(3L, jedis.eval(SCRIPT, 1, key));
            want(1L, jedis.hset(key + "h", "f", "v"));
            want(Map.of("f", "v"), jedis.hgetAll(key + "h"));
            want(false, Outcomes.isUnknown(failureOf(() -> jedis.incr(key + "h"))));
            try (var pipeline = jedis.pipelined()) {
                var sum = pipeline.incr(key);
                pipeline.sync();
                want(4L, sum.get());
            }
        }
    }

    private static void check(RedisClusterCommands<String, String> lettuce) {
        for (int i = 0; i < 10; i++) {
            String key = UUID.randomUUID().toString();
            want(1L, lettuce.incr(key));
            want(3L, lettuce.eval(SCRIPT, ScriptOutputType.INTEGER, key));
            want(true, lettuce.hset(key + "h", "f", "v"));
            want(Map.of("f", "v"), lettuce.hgetall(key + "h"));
            want(false, Outcomes.isUnknown(failureOf(() -> lettuce.incr(key + "h"))));
        }
    }

    private static RuntimeException failureOf(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            return e;
        }
        throw new IllegalStateException("the call did not fail");
    }

    private static void want(Object wanted, Object got) {
        if (!Objects.equals(wanted, got)) {
            throw new IllegalStateException("got " + got + ", want " + wanted);
        }
    }
}
