# Pipelined random draws gave the same members

`SRANDMEMBER`, sent 1,800 times in pipelines over 30 sets, gave 5 to 10 different replies. Every reply was lawful, so the comparison with Valkey could not see it. It was found by asking what else assumes that two like reads have like replies.

| Cause | Fix |
|---|---|
| The generator was seeded from the clock and the version whenever a register was opened. A batch has one time, and opens a register again if others have come between. | Draw from the engine's generator, which the simulator seeds. |
| A forwarder lets like reads [share one trip](herd-on-a-large-value-is-refused.md) to the owner. | A draw has a flag, and shares none. Nor does a script, which may draw. |

`TestPipelinedDrawsDiffer` has both.
