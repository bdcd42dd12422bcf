package io.regrid.redis;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.redisson.client.RedisConnectionException;
import org.redisson.client.RedisException;
import org.redisson.client.RedisResponseTimeoutException;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.CommandsData;
import org.redisson.client.protocol.QueueCommand;

/**
 * Decides when a request on one of Redisson's sockets has failed, so that none is sent twice, or ends with a result that is made up.
 * Redisson starts its timers, whatever a call's options say, when it hears that the request is written. So it hears that only with the outcome.
 */
final class RedissonGate extends ChannelDuplexHandler {
    /** Redisson runs a script on these keys once, as it starts. Unless that gets CROSSSLOT, it will renew all its locks in one script. */
    private static final List<Object> TRIAL_KEYS = List.of(2, "test1", "test2");

    /** A request without its reply. It may be kept waiting for {@code seconds}, which can be infinite. */
    private record Owed(QueueCommand request, double seconds) {}

    private final Duration patience;
    private final RedissonTransaction transaction = new RedissonTransaction();
    private final Deque<Owed> owed = new ArrayDeque<>();
    private Future<?> alarm = CompletableFuture.completedFuture(null);

    RedissonGate(Duration patience) {
        this.patience = patience;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise written) {
        if (!(message instanceof QueueCommand request)) {
            context.write(message, written);
            return;
        }
        double seconds = patience.toMillis() / 1e3 + commandsOf(request).stream().mapToDouble(RedissonGate::waitOf).sum();
        if (!written.setUncancellable()) {
            return;
        }
        promiseOf(request).whenComplete((reply, error) -> written.trySuccess());
        if (isTrial(request)) {
            request.tryFailure(new RedisException("CROSSSLOT Keys in request don't hash to the same slot"));
        } else if (transaction.admit(request)) {
            send(context, new Owed(request, seconds));
        } else {
            if (transaction.isOpen()) {
                context.close();
            }
            // Redisson would release its connection twice if an EXEC failed before the call to send it had returned.
            context.executor().execute(() -> fail(request, new RedisException("EXECABORT Transaction discarded because its connection was lost.")));
        }
    }

    private void send(ChannelHandlerContext context, Owed next) {
        if (next.request() instanceof CommandsData batch) {
            RedissonTransaction.markErrorsOfSteps(batch);
        }
        owed.add(next);
        if (owed.size() == 1) {
            setAlarm(context);
        }
        context.write(next.request()).addListener(write -> {
            if (!write.isSuccess()) { // A part of it may have gone.
                fail(next.request(), new RedisConnectionException("the request could not be written to the agent", write.cause()));
                context.close();
            }
        });
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        setAlarm(context);
        context.fireChannelReadComplete();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        alarm.cancel(false);
        failAll(new RedisConnectionException("the connection to the agent was lost before the reply came"));
        context.fireChannelInactive();
    }

    /** Times the agent's silence. The socket is closed at the end, so that an agent which wakes starts nothing for it. */
    private void setAlarm(ChannelHandlerContext context) {
        alarm.cancel(false);
        while (!owed.isEmpty() && owed.peek().request().isExecuted()) {
            owed.remove();
        }
        if (!owed.isEmpty() && Double.isFinite(owed.peek().seconds())) {
            long millis = (long) (owed.peek().seconds() * 1e3);
            alarm = context.executor().schedule(() -> {
                context.close();
                failAll(new RedisResponseTimeoutException("the agent gave no reply for " + millis + " ms"));
            }, millis, TimeUnit.MILLISECONDS);
        }
    }

    private void failAll(RedisException cause) {
        for (Owed next = owed.poll(); next != null; next = owed.poll()) {
            fail(next.request(), cause);
        }
    }

    private static void fail(QueueCommand request, RedisException cause) {
        if (request instanceof CommandsData batch && batch.isQueued()) { // Its caller awaits the step alone.
            batch.getCommands().forEach(command -> command.tryFailure(cause));
        }
        request.tryFailure(cause);
    }

    private static CompletableFuture<?> promiseOf(QueueCommand request) {
        return request instanceof CommandsData batch ? batch.getPromise() : ((CommandData<?, ?>) request).getPromise();
    }

    private static List<CommandData<?, ?>> commandsOf(QueueCommand request) {
        return request instanceof CommandsData batch ? batch.getCommands() : List.of((CommandData<?, ?>) request);
    }

    private static double waitOf(CommandData<?, ?> command) {
        Object[] words = command.getParams();
        return switch (command.getCommand().getName()) {
            case "BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX" -> secondsOf(words[words.length - 1]);
            case "BLMPOP", "BZMPOP" -> secondsOf(words[0]);
            default -> 0;
        };
    }

    private static double secondsOf(Object word) {
        double seconds = Double.parseDouble(word.toString());
        return seconds == 0 ? Double.POSITIVE_INFINITY : Math.max(seconds, 0);
    }

    private static boolean isTrial(QueueCommand request) {
        return request instanceof CommandData<?, ?> command && command.getCommand().getName().equals("EVAL")
            && Arrays.asList(command.getParams()).subList(1, command.getParams().length).equals(TRIAL_KEYS);
    }
}
