import io.lettuce.core.RedisFuture;
import io.lettuce.core.api.StatefulRedisConnection;
import io.regrid.redis.Agent;
import io.regrid.redis.ForLettuce;
import io.regrid.redis.ForSpring;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.springframework.data.redis.connection.RedisConnection;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;

/** The cases of {@link Outages} for Lettuce, and for Spring on it. */
final class LettuceOutages {
    static final Map<String, Outages.Case> CASES = Map.of(
        "Lettuce runs what follows a transaction that timed out", LettuceOutages::stalledTransaction,
        "Lettuce runs no step alone behind a MULTI that nobody awaits", LettuceOutages::unheededMulti,
        "Lettuce commits nothing behind a failed WATCH that nobody awaits", LettuceOutages::unheededWatch,
        "Lettuce's transactions keep their replies and guards", LettuceOutages::plainTransactions,
        "Spring's transaction may stay open", LettuceOutages::slowTransaction,
        "Spring's transaction or pipeline that ran in part is unknown", LettuceOutages::failedStep);

    private LettuceOutages() {}

    private static void stalledTransaction(Outages.Scene s) throws Exception {
        var c = ForLettuce.client(s.hasty()).connect().sync();
        var stall = s.relay().stall(Outages.PATIENCE);
        Outages.wantUnknown(true, () -> {
            c.multi();
            c.incr(s.key() + "step");
            c.exec();
        });
        stall.complete(null);
        Outages.eventually(() -> "OK".equals(c.set(s.key(), "booked")));
        Outages.want("booked", s.other().get(s.key()));
    }

    private static void whileDown(Outages.Scene s, StatefulRedisConnection<String, String> connection, Runnable call) throws Exception {
        s.relay().down();
        Outages.eventually(() -> !connection.isOpen());
        call.run();
        s.relay().up();
        Outages.eventually(connection::isOpen);
    }

    private static void unheededMulti(Outages.Scene s) throws Exception {
        var connection = ForLettuce.client(s.agent()).connect();
        var c = connection.async();
        whileDown(s, connection, () -> {
            c.multi();
            c.incr(s.key() + "1");
        });
        c.incr(s.key() + "2");
        String count = c.exec().handle((replies, error) -> error == null ? "1" : null).toCompletableFuture().get();
        Outages.want(Arrays.asList(count, count), s.other().mget(s.key() + "1", s.key() + "2"));
    }

    private static void unheededWatch(Outages.Scene s) throws Exception {
        var connection = ForLettuce.client(s.agent()).connect();
        var c = connection.async();
        whileDown(s, connection, () -> c.watch(s.key()));
        c.watch(s.key() + "2");
        s.other().set(s.key(), "theirs");
        c.multi();
        RedisFuture<String> step = c.set(s.key(), "mine");
        Outages.wantUnknown(false, c.exec()::get);
        Outages.wantUnknown(false, step::get);
        Outages.want("theirs", s.other().get(s.key()));
        s.other().set(s.key() + "2", "theirs");
        c.multi();
        c.set(s.key(), "mine");
        Outages.want(false, c.exec().get().wasDiscarded());
    }

    private static void plainTransactions(Outages.Scene s) throws Exception {
        var connection = ForLettuce.client(s.agent()).connect();
        var c = connection.sync();
        c.watch(s.key());
        s.other().set(s.key(), "1");
        Outages.want("OK", c.multi());
        c.incr(s.key());
        Outages.want(true, c.exec().wasDiscarded());

        c.watch(s.key());
        c.multi();
        c.incr(s.key());
        Outages.want("OK", c.discard());
        s.other().incr(s.key());
        c.multi();
        RedisFuture<Long> step = connection.async().incr(s.key());
        c.get(s.key());
        Outages.want(List.of(3L, "3"), c.exec().stream().toList());
        Outages.want(3L, step.get());

        for (Runnable mistake : List.<Runnable>of(c::multi, () -> Outages.failureOf(() -> c.watch(s.key())))) {
            c.multi();
            mistake.run();
            c.incr(s.key());
            Outages.wantUnknown(false, c::exec);
        }

        var reactive = connection.reactive();
        Outages.want(4L, reactive.multi().doOnSuccess(ok -> reactive.incr(s.key()).subscribe()).flatMap(ok -> reactive.exec()).block().get(0));

        connection.setAutoFlushCommands(false);
        var async = connection.async();
        async.watch(s.key());
        async.multi();
        async.incr(s.key());
        var commit = async.exec();
        connection.flushCommands();
        Outages.want(5L, commit.get().get(0));

        async.multi();
        RedisFuture<Long> unsent = async.incr(s.key());
        connection.close();
        Outages.failureOf(unsent::get);
    }

    static RedisConnection spring(Agent agent) {
        LettuceConnectionFactory factory = ForSpring.connectionFactory(agent);
        factory.afterPropertiesSet();
        return factory.getConnection();
    }

    private static void slowTransaction(Outages.Scene s) throws Exception {
        RedisConnection c = spring(s.hasty());
        c.multi();
        c.stringCommands().incr(s.key().getBytes());
        Thread.sleep(s.hasty().patience().plusSeconds(1).toMillis());
        Outages.want(List.of(1L), c.exec());
    }

    private static void failedStep(Outages.Scene s) {
        RedisConnection c = spring(s.agent());
        s.other().set(s.key() + "text", "no list");
        Runnable steps = () -> {
            c.stringCommands().incr(s.key().getBytes());
            c.listCommands().rPush((s.key() + "text").getBytes(), new byte[1]);
        };
        c.multi();
        steps.run();
        Outages.wantUnknown(true, c::exec);
        c.openPipeline();
        steps.run();
        Outages.wantUnknown(true, c::closePipeline);
        c.multi();
        steps.run();
        c.stringCommands().incr("{a}".getBytes());
        c.stringCommands().incr("{b}".getBytes());
        Outages.wantUnknown(false, c::exec);
        Outages.want("2", s.other().get(s.key()));
    }
}
