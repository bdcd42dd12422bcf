import io.regrid.redis.Agent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Stands between a library and the agent, and holds up or loses what passes. */
final class Relay {
    private final Agent agent;
    private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<Void> flowing = CompletableFuture.completedFuture(null);
    private volatile Predicate<String> losesReply = request -> false;
    private volatile String refused;
    private volatile String ignored;
    private volatile boolean down;
    private volatile boolean full;

    Relay(Agent agent) throws IOException {
        this.agent = agent;
        inBackground(() -> {
            while (true) {
                join(listener.accept());
            }
        });
    }

    Agent address() {
        return new Agent(listener.getInetAddress().getHostAddress(), listener.getLocalPort(), null, null, agent.timeout());
    }

    /** Holds every reply back for so long. The result is complete when they flow again. */
    CompletableFuture<Void> stall(Duration time) {
        flowing = new CompletableFuture<Void>().completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS);
        return flowing;
    }

    /** Stalls from the next request that has this text. */
    void stallAt(String text, Duration time) {
        Predicate<String> due = firstWith(text);
        losesReply = request -> {
            if (due.test(request)) {
                stall(time);
            }
            return false;
        };
    }

    private static Predicate<String> firstWith(String text) {
        AtomicBoolean used = new AtomicBoolean();
        return request -> request.contains(text) && !used.getAndSet(true);
    }

    /** Cuts a connection in place of the reply to the next request that has this text. */
    void loseReplyTo(String text) {
        losesReply = firstWith(text);
    }

    /** Answers each request that has this text as the agent does when a slot has no majority. */
    void refuse(String text) {
        refused = text;
    }

    /** Passes on nothing of a connection from its first request that has this text, as the agent does while it seeks a majority. */
    void ignore(String text) {
        ignored = text;
    }

    /** Cuts all connections, and each new one until {@link #up}. */
    synchronized void down() throws IOException {
        down = true;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    void up() {
        down = false;
    }

    /** Turns each new connection away, as an agent does that has all the clients it may have. */
    void fill() {
        full = true;
    }

    private synchronized void join(Socket client) throws IOException {
        if (full) {
            client.getOutputStream().write("-ERR max number of clients reached\r\n".getBytes(StandardCharsets.ISO_8859_1));
        }
        if (down || full) {
            client.close();
            return;
        }
        Socket server = new Socket(agent.host(), agent.port());
        sockets.add(client);
        AtomicBoolean cuts = new AtomicBoolean();
        AtomicBoolean heldUp = new AtomicBoolean();
        copy(client, server, request -> {
            if (heldUp.get() || ignored != null && request.contains(ignored)) {
                heldUp.set(true);
                return;
            }
            if (refused != null && request.contains(refused)) {
                send(client, "-ERR CLUSTERDOWN no node answered\r\n");
                return;
            }
            cuts.compareAndSet(false, losesReply.test(request));
            send(server, request);
        });
        copy(server, client, reply -> {
            flowing.join();
            if (cuts.get()) {
                throw new IllegalStateException("the reply is lost");
            }
            send(client, reply);
        });
    }

    private static void copy(Socket from, Socket to, Consumer<String> pass) {
        inBackground(() -> {
            try (from; to) {
                to.setTcpNoDelay(true);
                byte[] buffer = new byte[1 << 16];
                for (int n = from.getInputStream().read(buffer); n > 0; n = from.getInputStream().read(buffer)) {
                    pass.accept(new String(buffer, 0, n, StandardCharsets.ISO_8859_1));
                }
            }
            return null;
        });
    }

    private static void send(Socket to, String bytes) {
        try {
            to.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void inBackground(Callable<Void> work) {
        new Thread(new FutureTask<>(work)).start();
    }
}
