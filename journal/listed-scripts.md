# Users that write only through listed scripts

**Decision.** `script=SHA1` in `users.acl` names a script that the user may run. With any such rule it may run no other, and no write but `REG.RESOLVE`. The node that has the login checks this, so no format or protocol changes.

- The rule takes the writes away by itself. Left to `-@write`, one forgotten word would open a way round the trail, and the clients need `REG.RESOLVE` back.
- `PUBLISH` counts as a write, though it is not in `@write`. A tester found that it first did not.
- A listed script may call any command. Other users' scripts may call only what their user may, but here the point is that the script can do what its caller cannot. Its keys are still the user's.
- The caller chooses `KEYS`. So the recipe takes one key and derives the trail's name, or a caller could send the entry elsewhere.
- A list that loses a digest closes the user's connections, as any lost right does, since a transaction may hold that script.

**Rejected:** scripts in the cluster's map, by name. That is Redis's functions, and needs a way to deploy them. A digest already says exactly which text is meant.

The outbox of a transfer numbers its entries by the budget's version, which never falls. It is delivered in order, so the target keeps one number for each source, and nothing grows with history.
