# A restart forgets an absence

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Two nodes die. After 25 s a third's process is restarted, and at 40 s another reboots. A third of the slots wait for `regrid resume`.

**Cause.** Only an owner's own timer counts toward a note, and that starts anew with its process.

**Tried in vain.** I kept owners from handing a slot to a member that had come back after the absence began, until its note was made. That needs no new protocol. But with two away, the third's restart takes the majority, so every owner loses its tenure, and the restarted node wins its share by election. In a story with ten slots it had two of them a second later, and those had no note at 33 s. The change was dropped.

**Left to try.** Have frames say for how long each fellow has been away, and take the longest, which is a new protocol. Or have a new process count peers that it has never heard as long away; then each cold start of three of five would make notes.
