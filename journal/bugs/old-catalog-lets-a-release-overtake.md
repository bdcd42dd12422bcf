# After an upgrade, a release overtook the write that it guards

**Found by** a tester, which was a model.

**How it shows.** A package lives through an upgrade from release 5. `LEASE.RELEASE` then runs before the `IFLEASE` write ahead of it.

**Cause.** `COMMAND` was asked again only at an unknown name.

**Fix.** The greeting's `CLIENT CAPA` now also gives the node's release. A link to a newer one learns the commands before it sends any. The batch was formed before the link was opened, so its calls take their keys anew.

**Not chosen.** `COMMAND` on every new link: a rush of connections would each fetch the whole catalog.

**It relies on** key specifications changing only with the release's number, and on a command's first key never changing.

**Tests.** `new-release` failed in each language. The scripts pass, as do their controls.
