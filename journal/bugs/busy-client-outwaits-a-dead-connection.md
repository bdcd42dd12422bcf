# A busy client took too long to give up a dead connection

**Found by** the case `reads-in-place`, which once ran into the agent's 5 s on a busy machine.

**Cause.** That case makes the connections to all three nodes deaf, so a command must wait until the first has been silent for 3 s. The engine counted those as 800 checks of a timer, each of which comes late on busy cores.
Beside twelve spinning processes on three cores, the longest of 40 such waits took 3.9 s. The timeout itself did not come again, so that it had this cause is likely and not proved.

**Fix.** The checks' lateness counts toward those 3 s, up to 0.1 s each, so that a pause of the process still does not. The longest wait was then 3.01 s. Hedges go by the checks alone, as before.

**Test.** `TestLateChecksCountTowardADeadConnectionAndAPauseDoesNot`.
