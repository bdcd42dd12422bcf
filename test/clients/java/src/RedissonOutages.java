import io.regrid.redis.Agent;
import io.regrid.redis.ForRedisson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.redisson.api.BatchOptions;
import org.redisson.api.BatchOptions.ExecutionMode;
import org.redisson.api.RBatch;
import org.redisson.api.RLock;
import org.redisson.api.RTransaction;
import org.redisson.api.RedissonClient;
import org.redisson.api.TransactionOptions;
import org.redisson.api.options.CommonOptions;
import org.redisson.client.codec.LongCodec;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/** The cases of {@link Outages} for Redisson. */
final class RedissonOutages {
    /** Outlasts a pop's wait of 1 s with Redisson's 3 s more, and a transaction's 3 s with its pause before a resend. */
    private static final Duration STALL = Duration.ofSeconds(6);

    static final Map<String, Outages.Case> CASES = Map.ofEntries(
        Map.entry("Redisson's poll gives the element that it takes", RedissonOutages::slowPoll),
        Map.entry("Redisson's poll fails at a silent agent", RedissonOutages::unansweredPoll),
        Map.entry("Redisson's take outlasts the timeout, and can be cancelled", RedissonOutages::longTake),
        Map.entry("Redisson sends a blocking move once", RedissonOutages::lostMove),
        Map.entry("Redisson sends a slow transaction once", RedissonOutages::slowCommit),
        Map.entry("Redisson sends a transaction once, though its reply is lost", RedissonOutages::lostCommit),
        Map.entry("Redisson sends a write once, whatever its options", RedissonOutages::ownOptions),
        Map.entry("Redisson renews locks after a start in an outage", RedissonOutages::startInAnOutage),
        Map.entry("Redisson renews locks beside one whose slot is down", RedissonOutages::slotDown),
        Map.entry("Redisson renews locks beside hundreds whose slots hang", RedissonOutages::manySlotsDown),
        Map.entry("Redisson renews locks at an agent that is full", RedissonOutages::fullAgent),
        Map.entry("a failed batch of Redisson's joins no other", RedissonOutages::strayStep),
        Map.entry("a batch of Redisson's that ran in part is unknown", RedissonOutages::failedStep),
        Map.entry("Redisson's waiters look again after a lost message", RedissonOutages::lostMessages));

    private RedissonOutages() {}

    private static Config config(Agent agent) {
        Config config = ForRedisson.config(agent).setNettyThreads(2).setThreads(2);
        config.useSingleServer().setConnectionMinimumIdleSize(1);
        return config;
    }

    private static RedissonClient client(Agent agent) {
        return ForRedisson.client(config(agent));
    }

    private static void slowPoll(Outages.Scene s) throws Exception {
        var queue = client(s.agent()).<String>getBlockingQueue(s.key(), StringCodec.INSTANCE);
        s.other().rpush(s.key(), "job");
        s.relay().stall(STALL);
        Outages.want("job", queue.poll(1, TimeUnit.SECONDS));
        Outages.want(null, queue.poll(1, TimeUnit.SECONDS));
    }

    private static void unansweredPoll(Outages.Scene s) {
        var queue = client(s.hasty()).<String>getBlockingQueue(s.key(), StringCodec.INSTANCE);
        s.other().rpush(s.key(), "job");
        s.relay().stall(Duration.ofHours(1));
        Outages.wantUnknown(true, () -> queue.poll(1, TimeUnit.SECONDS));
    }

    private static void longTake(Outages.Scene s) throws Exception {
        RedissonClient client = client(s.hasty());
        var take = client.<String>getBlockingQueue(s.key(), StringCodec.INSTANCE).takeAsync();
        var cancelled = client.getBlockingQueue(s.key() + "2").takeAsync();
        Thread.sleep(s.hasty().patience().plusSeconds(1).toMillis());
        Outages.want(true, cancelled.cancel(true));
        s.other().rpush(s.key(), "job");
        Outages.want("job", take.get());
    }

    private static void lostMove(Outages.Scene s) {
        var queue = client(s.agent()).<String>getBlockingQueue(s.key(), StringCodec.INSTANCE);
        s.other().rpush(s.key(), "2", "1");
        s.relay().loseReplyTo("BRPOPLPUSH");
        Outages.wantUnknown(true, () -> queue.takeLastAndOfferFirstTo(s.key() + "taken"));
        Outages.want(List.of("1"), s.other().lrange(s.key() + "taken", 0, -1));
    }

    private static RTransaction charge(Outages.Scene s) {
        s.other().hset(s.key(), "1", "0");
        RTransaction transaction = client(s.agent()).createTransaction(TransactionOptions.defaults().timeout(1, TimeUnit.HOURS));
        transaction.<Long, Long>getMap(s.key(), LongCodec.INSTANCE).addAndGet(1L, 5L);
        return transaction;
    }

    private static void slowCommit(Outages.Scene s) {
        RTransaction transaction = charge(s);
        s.relay().stallAt("EXEC", STALL);
        transaction.commit();
        Outages.want("5", s.other().hget(s.key(), "1"));
    }

    private static void lostCommit(Outages.Scene s) throws Exception {
        RTransaction transaction = charge(s);
        s.relay().loseReplyTo("EXEC");
        Outages.wantUnknown(true, transaction::commit);
        Outages.want(true, List.of("0", "5").contains(s.other().hget(s.key(), "1")));
    }

    private static void ownOptions(Outages.Scene s) {
        var counter = client(s.agent()).getAtomicLong(CommonOptions.name(s.key()).retryAttempts(3).timeout(Duration.ofSeconds(1)));
        s.relay().stall(STALL);
        Outages.want(1L, counter.incrementAndGet());
        Outages.want("1", s.other().get(s.key()));
    }

    private static void startInAnOutage(Outages.Scene s) throws Exception {
        s.relay().refuse("test1");
        RedissonClient client = ForRedisson.client(config(s.agent()).setLockWatchdogTimeout(24_000));
        List<RLock> locks = List.of(client.getLock("{a}" + s.key()), client.getLock("{b}" + s.key()));
        locks.forEach(RLock::lock);
        awaitRenewals(s, locks.stream().map(RLock::getName).toList());
    }

    /** In one of the two clients, the slot that is down has its turn first. */
    private static void slotDown(Outages.Scene s) throws Exception {
        List<String> sound = new ArrayList<>();
        for (List<String> tags : List.of(List.of("{a}", "{b}"), List.of("{b}", "{a}"))) {
            RedissonClient client = ForRedisson.client(config(s.agent()).setLockWatchdogTimeout(24_000));
            String name = tags.get(0) + s.key();
            for (String held : List.of(name, tags.get(1) + s.key() + "down")) {
                client.getLock(held).lock();
                client.getReadWriteLock(held + "shared").readLock().lock();
            }
            sound.addAll(List.of(name, name + "shared"));
        }
        s.relay().refuse(s.key() + "down");
        awaitRenewals(s, sound);
    }

    private static void manySlotsDown(Outages.Scene s) throws Exception {
        RedissonClient client = ForRedisson.client(config(s.agent()).setLockWatchdogTimeout(24_000));
        List<String> sound = new ArrayList<>();
        for (int i = 0; i < 320; i++) {
            String name = "{" + i + "}" + s.key();
            client.getLock(i % 16 == 0 ? name : name + "down").lock();
            if (i % 16 == 0) {
                sound.add(name);
            }
        }
        s.relay().ignore(s.key() + "down");
        awaitRenewals(s, sound);
        awaitRenewals(s, sound);
        client.shutdown();
    }

    private static void fullAgent(Outages.Scene s) throws Exception {
        Config config = config(s.agent()).setLockWatchdogTimeout(24_000);
        config.useSingleServer().setConnectionPoolSize(1);
        RedissonClient client = ForRedisson.client(config);
        client.getLock(s.key()).lock();
        s.relay().fill();
        awaitRenewals(s, List.of(s.key()));
        awaitRenewals(s, List.of(s.key()));
        client.shutdown();
    }

    private static void awaitRenewals(Outages.Scene s, List<String> locks) throws InterruptedException {
        Map<String, Long> lastLeft = new HashMap<>();
        for (List<String> waiting = new ArrayList<>(locks); !waiting.isEmpty(); Thread.sleep(100)) {
            waiting.removeIf(lock -> {
                long left = s.other().pttl(lock);
                Outages.want(true, left > 0);
                return left > lastLeft.merge(lock, left, Math::min) + 1000;
            });
        }
    }

    private static RBatch batch(RedissonClient client, ExecutionMode mode) {
        return client.createBatch(BatchOptions.defaults().executionMode(mode));
    }

    private static void strayStep(Outages.Scene s) throws Exception {
        Config config = config(s.agent());
        config.useSingleServer().setConnectionPoolSize(1);
        RedissonClient client = ForRedisson.client(config);
        RBatch failed = batch(client, ExecutionMode.REDIS_WRITE_ATOMIC);
        var stray = failed.getAtomicLong(s.key() + "stray");
        s.relay().loseReplyTo("MULTI");
        CompletableFuture<Long> first = stray.incrementAndGetAsync().toCompletableFuture();
        Outages.failureOf(first::get);
        Outages.eventually(() -> client.getAtomicLong(s.key()).get() == 0);
        RBatch next = batch(client, ExecutionMode.REDIS_WRITE_ATOMIC);
        next.getAtomicLong(s.key()).incrementAndGetAsync();
        Thread.sleep(500); // for the steps, which cannot be awaited
        stray.incrementAndGetAsync();
        Thread.sleep(500);
        next.executeAsync().handle((replies, error) -> null).toCompletableFuture().get();
        Outages.want(null, s.other().get(s.key() + "stray"));
        Outages.eventually(() -> client.getAtomicLong(s.key()).incrementAndGet() > 0);
    }

    private static void failedStep(Outages.Scene s) {
        RedissonClient client = client(s.agent());
        s.other().set(s.key() + "text", "no list");
        for (ExecutionMode mode : List.of(ExecutionMode.IN_MEMORY, ExecutionMode.IN_MEMORY_ATOMIC, ExecutionMode.REDIS_WRITE_ATOMIC)) {
            RBatch batch = batch(client, mode);
            batch.getAtomicLong(s.key()).incrementAndGetAsync();
            batch.getList(s.key() + "text").addAsync("x");
            Outages.wantUnknown(true, batch::execute);
            Outages.want("1", s.other().getDel(s.key()));
            if (mode != ExecutionMode.IN_MEMORY) {
                RBatch refused = batch(client, mode);
                refused.getAtomicLong("{a}" + s.key()).incrementAndGetAsync();
                refused.getAtomicLong("{b}" + s.key()).incrementAndGetAsync();
                Outages.wantUnknown(false, refused::execute);
            }
        }
    }

    private static void lostMessages(Outages.Scene s) throws Exception {
        RedissonClient waiting = client(s.agent());
        RedissonClient holding = client(s.direct());
        String latch = "latch" + s.key().hashCode();
        String closed = "closed" + s.key().hashCode();
        holding.getCountDownLatch(latch).trySetCount(1);
        holding.getCountDownLatch(closed).trySetCount(1);
        // Redisson's plain connections may be back later than its subscriptions, and a waiter that is told so asks again.
        List<Future<?>> waits = List.of(Outages.inBackground(() -> outlast(waiting.getSemaphore(s.key())::acquire)),
            Outages.inBackground(() -> outlast(waiting.getCountDownLatch(latch)::await)));
        Future<?> stays = Outages.inBackground(() -> outlast(waiting.getCountDownLatch(closed)::await));
        Thread.sleep(5000); // until they wait
        s.relay().down();
        holding.getSemaphore(s.key()).release();
        holding.getCountDownLatch(latch).countDown();
        s.relay().up();
        for (Future<?> wait : waits) {
            wait.get(Outages.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
        Outages.want(false, stays.isDone());
    }

    private static void outlast(Outages.Action wait) throws Exception {
        Outages.eventually(() -> {
            wait.run();
            return true;
        });
    }
}
