import io.regrid.redis.ForRedisson;
import java.io.BufferedReader;
import java.io.PrintWriter;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.redisson.Redisson;
import org.redisson.api.RFencedLock;
import org.redisson.api.RRateLimiter;
import org.redisson.api.RSemaphore;
import org.redisson.api.RateType;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;

/**
 * Has two Redisson clients contend for each of its locks, a semaphore and a limiter: at Valkey, at a node, and at the agent through
 * kills and freezes. A waiter that missed a release's message would sleep for longer than the test waits.
 */
final class RedissonUses implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int PERMITS = 2;
    private static final int RATE = 50;

    private final List<RedissonClient> clients;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Worker> workers = new ArrayList<>();
    private volatile boolean ending;

    private record Worker(String name, AtomicLong turns, Future<?> end) {}

    private interface Turn {
        void take(RedissonClient client) throws Exception;
    }

    /** Counts those who hold something. */
    private static final class Room {
        private final AtomicInteger taken = new AtomicInteger();
        private final int size;

        Room(int size) {
            this.size = size;
        }

        void use(int places) throws InterruptedException {
            demand(taken.addAndGet(places) <= size, "there are too many holders");
            Thread.sleep(2);
            taken.addAndGet(-places);
        }

        void useUnder(Lock lock, int places) throws InterruptedException {
            lock.lock();
            use(places);
            lock.unlock();
        }
    }

    public static void main(String[] args) {
        try {
            atValkey();
            atRegrid();
            System.out.println("Redisson kept every promise");
            System.exit(0);
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static Config stock(String address) {
        Config config = new Config();
        config.useSingleServer().setAddress("redis://" + address);
        return config;
    }

    private static void atValkey() throws Exception {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        Process valkey = new ProcessBuilder("valkey-server", "--port", "" + port, "--bind", "127.0.0.1", "--save", "").start();
        try {
            demand(valkey.inputReader().lines().anyMatch(line -> line.contains("Ready to accept")), "Valkey has not started");
            try (RedissonUses uses = new RedissonUses("valkey", () -> stock("127.0.0.1:" + port))) {
                uses.awaitProgress();
            }
        } finally {
            valkey.destroyForcibly();
        }
    }

    private static void atRegrid() throws Exception {
        Process rig = new ProcessBuilder(System.getenv("RIG"), "-stock").redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (BufferedReader told = rig.inputReader(); PrintWriter orders = new PrintWriter(rig.outputWriter(), true)) {
            List<String> nodes = List.of(told.readLine().split(" ")).subList(0, 3);
            try (RedissonUses uses = new RedissonUses("node", () -> stock(nodes.get(0)))) {
                uses.awaitProgress();
            }
            try (AgentProcess agent = new AgentProcess(Duration.ofSeconds(30), "--addr", String.join(",", nodes));
                RedissonUses uses = new RedissonUses("agent", () -> ForRedisson.config(agent.address()))) {
                for (String fault : List.of("kill 0", "freeze 1", "kill 2", "freeze 0")) {
                    for (String order : List.of(fault, "mend")) {
                        orders.println(order);
                        told.readLine();
                        uses.awaitProgress();
                    }
                }
            }
        }
    }

    private RedissonUses(String name, Callable<Config> config) throws Exception {
        long lockTime = 2 * PATIENCE.toMillis();
        clients = List.of(Redisson.create(config.call().setLockWatchdogTimeout(lockTime)), Redisson.create(config.call().setLockWatchdogTimeout(lockTime)));
        Room plain = new Room(1);
        contend("the lock", client -> plain.useUnder(client.getLock(name + "-lock"), 1));
        Room fair = new Room(1);
        contend("the fair lock", client -> fair.useUnder(client.getFairLock(name + "-fair"), 1));
        contendForFencedLock(name + "-fenced");
        Room shared = new Room(100);
        contend("the read lock", client -> shared.useUnder(client.getReadWriteLock(name + "-shared").readLock(), 1));
        contend("the write lock", client -> shared.useUnder(client.getReadWriteLock(name + "-shared").writeLock(), 100));
        contendForPermits(name + "-permits");
        contendForRate(name + "-rate");
    }

    private void contendForFencedLock(String name) {
        Room room = new Room(1);
        AtomicLong last = new AtomicLong();
        contend("the fenced lock", client -> {
            RFencedLock lock = client.getFencedLock(name);
            long token = lock.lockAndGetToken();
            demand(last.getAndSet(token) < token, "a token has not risen");
            room.use(1);
            lock.unlock();
        });
    }

    private void contendForPermits(String name) {
        Room room = new Room(PERMITS);
        demand(clients.get(0).getSemaphore(name).trySetPermits(PERMITS), "the permits are not set");
        contend("the semaphore", client -> {
            RSemaphore semaphore = client.getSemaphore(name);
            semaphore.acquire();
            room.use(1);
            semaphore.release();
        });
    }

    private void contendForRate(String name) {
        long began = System.nanoTime();
        AtomicLong admitted = new AtomicLong();
        demand(clients.get(0).getRateLimiter(name).trySetRate(RateType.OVERALL, RATE, Duration.ofSeconds(1)), "the rate is not set");
        contend("the limiter", client -> {
            RRateLimiter limiter = client.getRateLimiter(name);
            limiter.acquire();
            demand(admitted.incrementAndGet() <= RATE * (2 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began)), "too many are admitted");
        });
    }

    /** Has two threads of each client take turns. Any exception ends the test. */
    private void contend(String name, Turn turn) {
        for (int i = 0; i < 2 * clients.size(); i++) {
            RedissonClient client = clients.get(i % clients.size());
            AtomicLong turns = new AtomicLong();
            workers.add(new Worker(name, turns, threads.submit(() -> {
                for (; !ending; turns.incrementAndGet()) {
                    turn.take(client);
                    Thread.sleep(20);
                }
                return null;
            })));
        }
    }

    private void awaitProgress() throws Exception {
        Instant limit = Instant.now().plus(PATIENCE);
        List<Long> before = workers.stream().map(worker -> worker.turns.get()).toList();
        for (int i = 0; i < workers.size(); i++) {
            for (Worker worker = workers.get(i); worker.turns.get() < before.get(i) + 3; Thread.sleep(10)) {
                for (Worker any : workers) {
                    if (any.end.isDone()) {
                        any.end.get();
                    }
                }
                demand(Instant.now().isBefore(limit), worker.name + " makes no progress");
            }
        }
    }

    @Override
    public void close() throws Exception {
        ending = true;
        for (Worker worker : workers) {
            worker.end.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
        clients.forEach(RedissonClient::shutdown);
    }

    private static void demand(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }
}
