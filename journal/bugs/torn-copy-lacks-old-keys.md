# `recover` did not say that a torn copy may lack old keys

**Found by** a tester, which was a model. `recover --torn keep` from a member that had shed a collection lost all of it, and spoke only of recent writes and half a transaction.

**Cause.** The words are older than shedding. A member sheds a state only once a later one is chosen, so a majority always has it. A recovery has no majority.

**Fix.** The refusal, the result, the flag's help and the manual say that such a copy may lack keys of any age. The slots already stayed down until the operator chose. Nothing can bring the collection back but a backup, since every disk that held it is gone.

**Test.** `Example_tornCopiesMayLackOldKeys` checks the words. The tester had left no script, and its case was not run again.

**A wrong guess.** A refill that is cut short seemed to be the same case. In one try, `recover` listed that slot as starting empty, and it was.

**Left as it is.** A later `recover` lists such slots among those that went on from a minority, since the cluster map does not record which were torn.
