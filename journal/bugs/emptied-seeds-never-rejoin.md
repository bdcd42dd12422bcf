# Three pods that lost their volumes never found the other two

**Found by** a tester, which was a model, by reading the manifest. I reproduced it with five processes, and so did a second tester, also after `recover`. Release 4 has it too.

**How it showed.** Every node's `--join` named the first three, as the manifest and the manual had it. Those three came back empty, and waited for good. Status through the survivors said that they did not answer.
Status through one of them offered `init`, which founded a second, empty cluster at the same addresses.

**Cause.** An empty node joins only through its own `--join`, and all of those were empty too. So the data outlived three lost disks, but the way to it did not.

**Fix.** The manifest, the unit's settings and the manual name five nodes, as many as there are replicas. Status says that `--join` must name a node that is part of the cluster, and that `init` makes an empty one.

**What I decided against.** The survivors do call the empty nodes, and one could join a caller whose map has its name and address. But an operator who empties three machines of a large cluster to found another leaves exactly that state.
They would be drawn into the old cluster, `init` would report success, and the new application would write there. To have `init` refuse while a cluster calls would shut out every reused address.

**Test.** `TestDeployedNodesThatLostTheirVolumesFindTheSurvivor` failed before.

**Cost.** A cluster that is already deployed needs its `--join` changed, which the changelog says.
