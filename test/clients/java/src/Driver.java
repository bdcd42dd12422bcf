import com.google.gson.Gson;
import io.regrid.redis.Outcomes;
import io.regrid.redis.Registers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Makes the calls of Registers for the cases of ../../suite on leases. Its driver_test.go describes the lines that this reads and writes. */
final class Driver {
    static final class Request {
        int n;
        String client;
        String op;
        String addr;
        String key;
        String id;
        long timeout;
        long ttl;
        long hold;
        long version;
        long wait;
        List<List<String>> commands;
    }

    record Result(Object value, String error, String id) {}

    private static final Gson JSON = new Gson();
    private static final Map<String, Driver> CLIENTS = new ConcurrentHashMap<>();

    private final CountDownLatch leave = new CountDownLatch(1);
    private AgentProcess agent;
    private Registers registers;

    public static void main(String[] args) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            Request request = JSON.fromJson(line, Request.class);
            Driver client = CLIENTS.computeIfAbsent(request.client, name -> new Driver());
            new Thread(() -> tell(request, client.serve(request))).start();
        }
        System.exit(0);
    }

    private static void tell(Request request, List<Result> results) {
        System.out.println(JSON.toJson(Map.of("n", request.n, "results", results)));
    }

    private static Duration millisOr(long millis, Duration otherwise) {
        return millis == 0 ? otherwise : Duration.ofMillis(millis);
    }

    private List<Result> serve(Request r) {
        if (r.op.equals("send")) {
            return r.commands.stream().map(words -> resultOf(() -> registers.call(words.toArray()))).toList();
        }
        return List.of(resultOf(() -> act(r)));
    }

    private Object act(Request r) throws Exception {
        switch (r.op) {
            case "open" -> {
                agent = new AgentProcess(millisOr(r.timeout, Duration.ofSeconds(5)), "--addr", r.addr, "--no-datagrams");
                registers = new Registers(agent.address());
            }
            case "resolve" -> {
                Registers.Resolution resolution = registers.resolve(r.key, r.id);
                return resolution.ran() ? resolution.reply() : false;
            }
            case "wait" -> {
                return registers.await(r.key, r.version, Duration.ofHours(1)).text();
            }
            case "lease" -> registers.withLease(r.key, r.client, Duration.ofMillis(r.ttl), millisOr(r.wait, Duration.ofHours(1)), lease -> {
                tell(r, List.of(new Result(lease.token(), null, null)));
                return leave.await(millisOr(r.hold, Duration.ofHours(1)).toMillis(), TimeUnit.MILLISECONDS);
            });
            case "leave" -> leave.countDown();
            case "close" -> {
                registers.close();
                agent.close();
            }
            default -> throw new UnsupportedOperationException(r.op);
        }
        return null;
    }

    private static Result resultOf(Callable<Object> call) {
        try {
            return new Result(plain(call.call()), null, null);
        } catch (Exception e) {
            return new Result(null, e.toString(), Outcomes.unknownId(e).orElse(null));
        }
    }

    private static Object plain(Object reply) {
        if (reply instanceof List<?> elements) {
            List<Object> all = new ArrayList<>();
            elements.forEach(element -> all.add(plain(element)));
            return all;
        }
        return reply instanceof byte[] text ? new String(text, StandardCharsets.UTF_8) : reply;
    }
}
