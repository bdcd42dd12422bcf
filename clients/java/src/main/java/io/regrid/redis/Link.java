package io.regrid.redis;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One connection to the agent, in RESP2, for one call at a time. It needs no library, and so holds none of a library's pooled connections. */
final class Link implements AutoCloseable {
    private final SocketChannel channel;
    private final InputStream input;

    /** Logs in, and throws a {@link RegridException} if that is refused. */
    Link(Agent agent) throws IOException {
        channel = SocketChannel.open();
        try {
            channel.socket().connect(new InetSocketAddress(agent.host(), agent.port()), (int) agent.patience().toMillis());
            channel.socket().setTcpNoDelay(true);
            input = new BufferedInputStream(channel.socket().getInputStream());
            String user = agent.username() == null ? "default" : agent.username();
            if (agent.password() != null && call(agent.patience(), List.of("AUTH", user, agent.password())) instanceof RegridException refusal) {
                throw refusal;
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns null, a Long, a byte[], a List of these, or an error reply as a {@link RegridException}. */
    Object call(Duration patience, List<?> words) throws IOException {
        ByteArrayOutputStream command = new ByteArrayOutputStream();
        command.write(bytes("*" + words.size() + "\r\n"));
        for (Object word : words) {
            byte[] encoded = bytes(word);
            command.write(bytes("$" + encoded.length + "\r\n"));
            command.write(encoded);
            command.write(bytes("\r\n"));
        }
        // A socket's own timeout does not cover a write.
        CompletableFuture<Void> answered = new CompletableFuture<Void>().orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
        answered.exceptionally(late -> {
            close();
            return null;
        });
        try {
            command.writeTo(channel.socket().getOutputStream());
            return read();
        } finally {
            answered.complete(null);
        }
    }

    private static byte[] bytes(Object word) {
        return word instanceof byte[] raw ? raw : word.toString().getBytes(StandardCharsets.UTF_8);
    }

    private Object read() throws IOException {
        String line = readLine();
        try {
            return switch (line.charAt(0)) {
                case '+' -> bytes(line.substring(1));
                case '-' -> new RegridException(line.substring(1), null);
                case ':' -> Long.parseLong(line.substring(1));
                case '$' -> readBulk(Integer.parseInt(line.substring(1)));
                case '*' -> readArray(Integer.parseInt(line.substring(1)));
                default -> throw new ProtocolException("no reply starts with " + line);
            };
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new ProtocolException("no reply starts with " + line);
        }
    }

    private String readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the agent has closed the connection");
            }
            line.write(next);
        }
        return line.toString(StandardCharsets.UTF_8).stripTrailing();
    }

    private byte[] readBulk(int length) throws IOException {
        if (length < 0) {
            return null;
        }
        byte[] value = input.readNBytes(length);
        readLine(); // which fails if the value was cut short
        return value;
    }

    private List<Object> readArray(int count) throws IOException {
        List<Object> elements = count < 0 ? null : new ArrayList<>();
        for (int i = 0; i < count; i++) {
            elements.add(read());
        }
        return elements;
    }

    /** Reports false once the agent has closed an idle connection. A write on that would have an unknown outcome for nothing. */
    boolean isOpen() {
        try {
            channel.configureBlocking(false);
            boolean quiet = channel.read(ByteBuffer.allocate(1)) == 0;
            channel.configureBlocking(true);
            return quiet;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            // It is of no more use either way.
        }
    }
}
