import io.regrid.redis.Agent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@code regrid agent} on a loopback port, which it keeps through restarts. */
final class AgentProcess implements AutoCloseable {
    private final String host;
    private final Duration timeout;
    private final List<String> flags;
    private Process process;
    private int port;

    AgentProcess(Duration timeout, String... flags) throws IOException {
        // No other test's socket takes the port while the agent is away, since none uses this address.
        long pid = ProcessHandle.current().pid();
        this.host = "127.255." + (pid >> 7 & 127) + "." + (1 + (pid & 127));
        this.timeout = timeout;
        this.flags = List.of(flags);
        start();
    }

    Agent address() {
        return new Agent(host, port, null, null, timeout);
    }

    void start() throws IOException {
        List<String> line = new ArrayList<>(List.of(System.getenv("REGRID"), "agent", "--listen", host + ":" + port, "--timeout", timeout.toMillis() + "ms"));
        line.addAll(flags);
        process = new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        port = Integer.parseInt(process.inputReader().readLine().split(":")[1]);
    }

    void signal(String name) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
