package io.regrid.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/** Gives each call a connection of its own, so that no wait holds up a renewal. It is safe for concurrent use. */
final class Links implements AutoCloseable {
    private static final int MAX_IDLE = 32;

    private final Agent agent;
    private final BlockingDeque<Link> idle = new LinkedBlockingDeque<>(MAX_IDLE);
    private volatile boolean closed;

    Links(Agent agent) {
        this.agent = agent;
    }

    /** Sends a command once. The agent may keep its reply back for {@code hold}. {@code id} is null unless the command names one. */
    Object call(List<?> words, Duration hold, String id) {
        return send(take(id), words, hold, id);
    }

    /** Is {@link #call} for an id that has never been sent, so that a failure to connect leaves no doubt. */
    Object callFirst(List<?> words, String id) {
        return send(take(null), words, Duration.ZERO, id);
    }

    private Object send(Link link, List<?> words, Duration hold, String id) {
        Object reply;
        try {
            reply = link.call(agent.patience().plus(hold), words);
        } catch (IOException e) {
            link.close();
            throw new RegridException((id == null ? "UNKNOWN" : Outcomes.unknown(id)) + " (" + agent + " gave no answer)", e);
        }
        if (!idle.offerFirst(link)) {
            link.close();
        }
        if (closed) {
            close();
        }
        if (reply instanceof RegridException error) {
            throw error;
        }
        return reply;
    }

    private Link take(String id) {
        if (closed) {
            throw new IllegalStateException("the Registers have been closed");
        }
        for (Link link = idle.pollFirst(); link != null; link = idle.pollFirst()) {
            if (link.isOpen()) {
                return link;
            }
            link.close();
        }
        try {
            return new Link(agent);
        } catch (IOException | RegridException e) {
            if (id != null) { // It may have been sent before.
                throw new RegridException(Outcomes.unknown(id) + " (this try got " + e.getMessage() + ")", e);
            }
            throw e instanceof RegridException refusal ? refusal : new RegridException("ERR CLUSTERDOWN " + agent + " cannot be reached", e);
        }
    }

    @Override
    public void close() {
        closed = true;
        for (Link link = idle.poll(); link != null; link = idle.poll()) {
            link.close();
        }
    }
}
