package io.regrid.redis;

import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.protocol.ConnectionFacade;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.resource.ClientResources;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one connection's transaction back until its EXEC, which alone can fail or time out. So no socket is ever left within a MULTI,
 * and no step runs alone. {@link LettuceGate} then writes it whole. As in Lettuce, a transaction needs the connection to itself.
 */
final class LettuceTransactions implements RedisChannelWriter {
    private final RedisChannelWriter next;
    private LettuceGate.Guards guards = new LettuceGate.Guards();
    /** Is null outside a MULTI. */
    private List<RedisCommand<?, ?, ?>> steps;

    LettuceTransactions(RedisChannelWriter next) {
        this.next = next;
    }

    @Override
    public <K, V, T> RedisCommand<K, V, T> write(RedisCommand<K, V, T> command) {
        RedisCommand<K, V, ?> passed = admit(command);
        if (passed != null) {
            next.write(passed);
        }
        return command;
    }

    @Override
    public <K, V> Collection<RedisCommand<K, V, ?>> write(Collection<? extends RedisCommand<K, V, ?>> commands) {
        next.write(commands.stream().<RedisCommand<K, V, ?>>map(this::admit).filter(Objects::nonNull).toList());
        return List.copyOf(commands);
    }

    /** Returns what is to be written for a command, or null. */
    private <K, V> RedisCommand<K, V, ?> admit(RedisCommand<K, V, ?> command) {
        String name = command.getType().toString().toUpperCase(Locale.ROOT);
        if (steps != null) {
            return admitWithinMulti(name, command);
        }
        switch (name) {
            case "MULTI" -> {
                steps = new ArrayList<>();
                confirm(command);
                return null;
            }
            case "WATCH" -> {
                return guards.add(command);
            }
            case "UNWATCH", "RESET" -> guards = new LettuceGate.Guards();
            default -> { }
        }
        return command;
    }

    private <K, V> RedisCommand<K, V, ?> admitWithinMulti(String name, RedisCommand<K, V, ?> command) {
        switch (name) {
            case "EXEC" -> {
                var commit = new LettuceGate.Commit<>(command, steps, guards);
                end();
                return commit;
            }
            case "DISCARD" -> {
                if (guards.isSet()) {
                    next.write(LettuceGate.unwatch());
                }
                List<RedisCommand<?, ?, ?>> dropped = steps;
                end();
                dropped.forEach(RedisCommand::complete); // in place of QUEUED
                confirm(command);
            }
            case "MULTI" -> { // If this failed, Lettuce would take the first to be over.
                guards.doom();
                confirm(command);
            }
            case "WATCH", "RESET" -> {
                guards.doom();
                command.completeExceptionally(new RedisCommandExecutionException("ERR " + name + " inside MULTI is not allowed"));
            }
            default -> steps.add(command);
        }
        return null;
    }

    private void end() {
        steps = null;
        guards = new LettuceGate.Guards();
    }

    private static void confirm(RedisCommand<?, ?, ?> command) {
        if (command.getOutput() != null) {
            command.getOutput().setSingle(StandardCharsets.US_ASCII.encode("OK"));
        }
        command.complete();
    }

    @Override
    public void close() {
        closeAsync().join();
    }

    @Override
    public CompletableFuture<Void> closeAsync() {
        List<RedisCommand<?, ?, ?>> unsent = steps;
        end();
        if (unsent != null) {
            unsent.forEach(RedisCommand::cancel);
        }
        return next.closeAsync();
    }

    @Override
    public void setConnectionFacade(ConnectionFacade connection) {
        next.setConnectionFacade(connection);
    }

    @Override
    public void setAutoFlushCommands(boolean autoFlush) {
        next.setAutoFlushCommands(autoFlush);
    }

    @Override
    public void flushCommands() {
        next.flushCommands();
    }

    @Override
    public ClientResources getClientResources() {
        return next.getClientResources();
    }
}
