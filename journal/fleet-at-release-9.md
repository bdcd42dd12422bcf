# The peak on fifteen servers, at release 9

## The questions, written before the machines were borrowed

1. **What is the longest wait of any call when a zone is cut off,** for lone and for pipelined calls? The target is 250 ms, and [release 8](fleet-on-machines.md#the-ten-minutes) had 885 and 412.
   A cut takes half a second to reach all machines, so the zone's five nodes are also frozen at one instant. A client's timers follow its usual wait, which on one machine is a seventh as long, and there every node is a member of every slot.
2. **Where does the time go at full size,** now that a call costs a node less? One machine has half the cores, and no network.

That takes fifteen servers and seventeen generators, and some spares to choose from.
