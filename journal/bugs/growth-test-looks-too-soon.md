# A test of growth looked at the shares too soon

**Found by** a full run of the tests, once.

**How it showed.** `TestGrowAndReplaceEveryOriginalNode` found a new node with 1,747 slots, of the 2,731 that are its share.

**Cause, by the logs.** While three nodes became six, one owner stepped down in 1,092 slots, and another node stood in. Status calls a cluster healthy while a stand-in has yet to hand slots on, and the test judged the shares at the first healthy moment.
Why that owner stepped down was not traced. Each node had one worker, on three CPUs that other tests shared.

**Fix.** The test waits for the same shares, so it still fails if they never come. 78 further runs passed, 48 of them on crowded CPUs. None met the case again, so that wait has not been seen to work.
