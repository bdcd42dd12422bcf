package io.regrid.redis;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.redisson.client.protocol.CommandData;
import org.redisson.client.protocol.CommandsData;
import org.redisson.client.protocol.QueueCommand;

/**
 * The atomic batch that Redisson is sending on one socket, step by step. It would go on with that on its next socket. And once a step has
 * failed, it lends the connection to others, while the batch's later steps still go there.
 */
final class RedissonTransaction {
    private static final Set<String> FRAME = Set.of("MULTI", "EXEC", "DISCARD", "CLIENT", "WAIT", "WAITAOF");

    /** Is null outside a MULTI. */
    private List<String> steps;

    /** Reports false for a step without its MULTI, for anything else within one, and for an EXEC of other steps than its own. */
    boolean admit(QueueCommand request) {
        if (!(request instanceof CommandsData batch && batch.isQueued())) {
            return steps == null;
        }
        boolean opens = has(batch, "MULTI");
        if (opens != (steps == null) || has(batch, "EXEC") && !stepsOf(batch.getAttachedCommands()).equals(steps)) {
            return false;
        }
        if (opens) {
            steps = new ArrayList<>();
        }
        steps.addAll(stepsOf(batch.getCommands()));
        if (has(batch, "EXEC") || has(batch, "DISCARD")) {
            steps = null;
        }
        return true;
    }

    boolean isOpen() {
        return steps != null;
    }

    /** Redisson throws one command's error for its whole batch, whose other commands have run. */
    static void markErrorsOfSteps(CommandsData batch) {
        List<CommandData<?, ?>> commands = batch.getAttachedCommands() == null ? batch.getCommands() : batch.getAttachedCommands();
        List<CommandData<?, ?>> steps = commands.stream().filter(RedissonTransaction::isStep).toList();
        if (steps.size() > 1) {
            steps.forEach(step -> step.getPromise().whenComplete((reply, error) -> {
                if (error != null && !batch.isExecuted()) { // Otherwise the error has gone from the batch to its steps.
                    Outcomes.markPartial(error);
                }
            }));
        }
    }

    private static boolean has(CommandsData batch, String name) {
        return batch.getCommands().stream().anyMatch(command -> command.getCommand().getName().equals(name));
    }

    private static boolean isStep(CommandData<?, ?> command) {
        return !FRAME.contains(command.getCommand().getName());
    }

    private static List<String> stepsOf(List<CommandData<?, ?>> commands) {
        return commands.stream().filter(RedissonTransaction::isStep).map(command -> command.getCommand().getName()).toList();
    }
}
