// Counts ten rides with Jedis, each exactly once, whichever nodes fail.
//
//   java -cp 'FOLDER-OF-JARS/*' Once.java [HOST:PORT...]
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Sends a write with an id, and repeats it through one node after another. Give each thread its own. */
public final class Once implements AutoCloseable {
    /** The write may have run, or may yet. REG.RESOLVE settles that within the retry window. */
    public static final class OutcomeUnknown extends RuntimeException {
        public final String id;

        OutcomeUnknown(String id, Throwable cause) {
            super("the outcome of " + id + " is unknown", cause);
            this.id = id;
        }
    }

    private static final ProtocolCommand ONCE = () -> "ONCE".getBytes(StandardCharsets.UTF_8);
    private static final Pattern PASSING = Pattern.compile("(UNKNOWN|ERR CLUSTERDOWN|ERR TRYAGAIN)\\b");
    private static final Duration PATIENCE = Duration.ofSeconds(30); // well within the cluster's retry window
    // For a cluster with credentials, add the password and TLS here.
    private static final JedisClientConfig CONFIG = DefaultJedisClientConfig.builder().timeoutMillis(1500).build();

    private final List<String> addresses;
    private Jedis connection;

    public Once(List<String> addresses) {
        this.addresses = new ArrayList<>(addresses);
        Collections.shuffle(this.addresses);
    }

    public Object write(String... command) {
        String id = uuidV7().toString();
        String[] words = Stream.concat(Stream.of(id), Stream.of(command)).toArray(String[]::new);
        long began = System.nanoTime();
        for (int attempt = 1; ; attempt++) {
            try {
                if (connection == null) {
                    connection = new Jedis(HostAndPort.from(addresses.get(0)), CONFIG);
                }
                return connection.sendCommand(ONCE, words);
            } catch (JedisException e) {
                boolean refused = e instanceof JedisDataException && !PASSING.matcher(e.getMessage()).lookingAt();
                if (refused && attempt == 1) { // A later refusal says nothing of the attempts before it.
                    throw e;
                }
                close();
                Collections.rotate(addresses, -1);
                if (refused || System.nanoTime() - began > PATIENCE.toNanos() || Thread.currentThread().isInterrupted()) {
                    throw new OutcomeUnknown(id, e);
                }
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(Math.min(10_000_000L * attempt, 500_000_000L)));
            }
        }
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (JedisException e) {
            // A broken connection cannot be flushed, but its socket is closed all the same.
        }
        connection = null;
    }

    private static UUID uuidV7() {
        UUID random = UUID.randomUUID();
        long high = (System.currentTimeMillis() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff);
        return new UUID(high, random.getLeastSignificantBits());
    }

    public static void main(String[] args) {
        List<String> local = IntStream.range(7400, 7405).mapToObj(port -> "127.0.0.1:" + port).toList();
        try (Once once = new Once(args.length > 0 ? List.of(args) : local)) {
            for (int ride = 0; ride < 10; ride++) {
                System.out.println(once.write("INCRBY", "example:rides", "1"));
            }
        }
    }
}
