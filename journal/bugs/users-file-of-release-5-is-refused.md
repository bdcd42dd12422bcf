# A users file of release 5 was refused

**Found by** a tester, which was a model. A user with `+eval` and all its commands listed by name was refused for want of `+touch`, which release 5 does not know. The upgraded node did not start.

**Cause.** `TOUCH` joined the commands that every user of scripts must have.

**Fix.** It is another name for `EXISTS`, which such a user must have, so it needs no right of its own in a script.
To count it among the commands that confine a user, as was proposed, would have taken it from scripts that may call it in release 6.

**Test.** `TestAUserOfScriptsNeedsOnlyTheCommandsOfRelease5` failed before, and will for any other command that is added in this way.
