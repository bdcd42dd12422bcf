# Under its systemd unit, only root could use the agent

**Found by** a reviewer and a tester, which were models. The tester ran systemd in an emulated machine.

**How it showed.** A member of `regrid-clients` got "Permission denied" at the socket.

**Cause.** systemd puts a dynamic user's runtime folder below `/run/private` if that is to outlast a restart.

**Fix.** The unit has a user of its own, and spells out the sandbox that a dynamic one implies. Dropping `RuntimeDirectoryPreserve` would have cut off containers that mount the folder.

**Cost.** One more command to install it.

**Test.** `TestTheAgentsClientsCanReachTheFolderOfItsUnit`, which only reads the unit.
