package io.regrid.redis;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells what an exception of Jedis, Lettuce, Redisson, Spring or {@link Registers} says of the one write that got it. */
public final class Outcomes {
    private static final String UNKNOWN = "UNKNOWN the write may or may not have taken effect; resolve id=";
    /** Redisson puts a full stop and more words after a reply. */
    private static final Pattern NAMES_ID = Pattern.compile("^" + UNKNOWN + "([^ ]*?)(\\. channel:| |$)");
    /** A transaction whose MULTI has failed unseen has run step by step. */
    private static final Pattern IS_REFUSAL =
        Pattern.compile("^(?!ERR EXEC without MULTI)(ERR|WRONGTYPE|CROSSSLOT|EXECABORT|NOAUTH|WRONGPASS|NOPERM|NOSCRIPT|OOM|DAMAGED|NOTAPPLIED|IDREUSED) ");
    /** Bounds a chain of causes, which may be a ring. */
    private static final int MAX_CAUSES = 32;
    /** Spring throws this with the first error of a pipeline, whose other commands have run. */
    private static final String PIPELINE_FAILURE = "org.springframework.data.redis.connection.RedisPipelineException";

    /** Is attached to the error of one command, which a library may throw for its whole transaction or batch. */
    private static final class Partial extends Exception {
        private static final long serialVersionUID = 1L;

        Partial() {
            super("other commands of this transaction or batch may have taken effect", null, false, false);
        }
    }

    private Outcomes() {}

    /**
     * Reports whether the write may have taken effect, or may yet. That is so unless the agent has refused it, and so also
     * after a timeout or a broken connection. If the write had an id of yours, an earlier call with it may have run in any case.
     * For a transaction, a batch or a pipeline it reports whether any of its commands may have.
     */
    public static boolean isUnknown(Throwable failure) {
        return unknownId(failure).isPresent() || causes(failure).anyMatch(Outcomes::isPartial)
            || messages(failure).noneMatch(message -> IS_REFUSAL.matcher(message).find());
    }

    /** Returns the id for {@link Registers#resolve}. There is none if the agent itself has stalled or died. */
    public static Optional<String> unknownId(Throwable failure) {
        return messages(failure).flatMap(message -> NAMES_ID.matcher(message).results()).findFirst()
            .map((MatchResult found) -> URLDecoder.decode(found.group(1), StandardCharsets.UTF_8));
    }

    /** Returns a UUIDv7, for {@code ONCE} or {@link Registers#withId}. This machine's clock must be right to within 30 s. */
    public static String newId() {
        UUID random = UUID.randomUUID();
        long high = System.currentTimeMillis() << 16 | 0x7000 | ThreadLocalRandom.current().nextInt(0x1000);
        return new UUID(high, random.getLeastSignificantBits()).toString();
    }

    /** Words a failure as the agent would. */
    static String unknown(String id) {
        return UNKNOWN + URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20");
    }

    static void markPartial(Throwable error) {
        if (!isPartial(error)) {
            error.addSuppressed(new Partial());
        }
    }

    private static boolean isPartial(Throwable error) {
        return error.getClass().getName().equals(PIPELINE_FAILURE) || Stream.of(error.getSuppressed()).anyMatch(Partial.class::isInstance);
    }

    private static Stream<Throwable> causes(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES);
    }

    private static Stream<String> messages(Throwable failure) {
        return causes(failure).map(Throwable::getMessage).filter(Objects::nonNull);
    }
}
