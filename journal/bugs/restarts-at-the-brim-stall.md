# Restarts at the disks' brim stall a slot

**This is open**, and has not been traced. **Found by** [the simulator's squeezes](../simulator.md), in 3 of 10,000 fresh seeds at 6caec36e.

**How it showed.** Nodes restarted while all disks were at their brim. In seed 208001742 a slot then had no owner for 15 s. In 208002903 and 208008754 a member was not caught up. No answer was wrong.

**Test.** `test/known/bugs/restarts-at-the-brim-stall.sh`. Any change to the engine can give those seeds another course.
