# A package never dialled its own node again while the others were frozen

**Found by** the developer, a model, when a new test failed after a fix that looked right.

**How it showed.** A connection went silent, its node took new ones, and the other nodes were frozen. The write got `UNKNOWN`, after any timeout. All three packages did so; the Go client did not.

**Cause.** While a package listens to a silent connection, it tries the node that failed longest ago. It marked its own as failed anew before each try, so that never came up.

**Fix.** It is marked once. **Test.** The case `dead-socket`.
