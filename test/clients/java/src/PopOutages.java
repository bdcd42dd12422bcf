import io.regrid.redis.Agent;
import io.regrid.redis.ForJedis;
import io.regrid.redis.ForLettuce;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** The cases of {@link Outages} for the blocking moves of Jedis, Lettuce and Spring. */
final class PopOutages {
    private PopOutages() {}

    static Map<String, Outages.Case> cases() {
        Map<String, Function<Agent, BinaryOperator<String>>> movers = Map.of(
            "Jedis", agent -> (from, to) -> ForJedis.client(agent).brpoplpush(from, to, 1),
            "Lettuce", agent -> (from, to) -> ForLettuce.client(agent).connect().sync().brpoplpush(1, from, to),
            "Spring", agent -> (from, to) -> new String(LettuceOutages.spring(agent).listCommands().bRPopLPush(1, from.getBytes(), to.getBytes())));
        Map<String, Outages.Case> cases = new HashMap<>();
        movers.forEach((name, mover) -> cases.put(name + " hears of a slow move, and sends a lost one once", s -> {
            s.other().rpush(s.key(), "3", "2", "1");
            s.relay().stallAt("BRPOPLPUSH", Duration.ofSeconds(6));
            Outages.want("1", mover.apply(s.agent()).apply(s.key(), s.key() + "taken"));
            s.relay().loseReplyTo("BRPOPLPUSH");
            Outages.wantUnknown(true, () -> mover.apply(s.agent()).apply(s.key(), s.key() + "taken"));
            Thread.sleep(2000); // for any resend
            Outages.want(List.of("2", "1"), s.other().lrange(s.key() + "taken", 0, -1));
        }));
        return cases;
    }
}
