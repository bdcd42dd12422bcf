// A service that counts each POST as one ride, whichever nodes fail, and even if its `regrid agent` does.
//
//   mvn -f clients/java install
//   mvn -f examples/java compile dependency:copy-dependencies
//   java -cp 'examples/java/target/classes:examples/java/target/dependency/*' Rides [AGENT-HOST:PORT [HTTP-PORT]]
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.regrid.redis.Agent;
import io.regrid.redis.Outcomes;
import io.regrid.redis.RegridException;
import io.regrid.redis.Registers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

public final class Rides {
    /** Is well within the cluster's retry window. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(50);

    public static void main(String[] args) throws IOException {
        URI agent = URI.create("//" + (args.length > 0 ? args[0] : "127.0.0.1:6379"));
        Registers registers = new Registers(new Agent(agent.getHost(), agent.getPort(), null, null, Duration.ofSeconds(5)));
        int port = args.length > 1 ? Integer.parseInt(args[1]) : 8080;
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.setExecutor(Executors.newFixedThreadPool(16));
        server.createContext("/rides", request -> serve(registers, request));
        server.start();
        System.out.println("POST to http://127.0.0.1:" + server.getAddress().getPort() + "/rides");
    }

    private static void serve(Registers registers, HttpExchange request) throws IOException {
        if (!request.getRequestMethod().equals("POST")) {
            answer(request, 405, "send a POST");
            return;
        }
        try {
            answer(request, 200, Long.toString(countOnce(registers)));
        } catch (RegridException e) {
            answer(request, 503, e.getMessage());
        }
    }

    /** The id is the service's own, so that it outlives the agent. Every repeat gets the first reply. */
    private static long countOnce(Registers registers) {
        Registers once = registers.withId(Outcomes.newId());
        for (Instant limit = Instant.now().plus(PATIENCE);; LockSupport.parkNanos(PAUSE.toNanos())) {
            try {
                return once.add("example:rides", 1).number();
            } catch (RegridException e) {
                if (!Outcomes.isUnknown(e) || Instant.now().isAfter(limit)) {
                    throw e;
                }
            }
        }
    }

    private static void answer(HttpExchange request, int status, String text) throws IOException {
        try (request) {
            byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
            request.sendResponseHeaders(status, body.length);
            request.getResponseBody().write(body);
        }
    }
}
