# The simulator waited for a frame on a closed link

**Found by** seed 53004127 at 598d9867, which failed with `no progress: %!w(<nil>)`. So did 208002224 and 208008525. It is no bug of the product.

**Cause.** A narrow route had given one frame of 139 KB 26 s. Both nodes closed that link, and the cluster was whole. But the last check waits for narrow routes to drain, and gave up after its 15 s. It then printed the cluster's ailment, of which there was none.

**Fix.** It waits only for frames and closes whose receiver still has the link, and its failure names what it waited for. The limit is as before. The check can now end sooner, and the final reads then start sooner.

**Test.** `TestTheLastCheckWaitsForASlowFrameOnlyWhileItCanArrive`. My first fix left out the closes, and this test failed on that.
