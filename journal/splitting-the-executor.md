# Taking scans, watches and tidying out of the executor

## The problem

`execute.Executor` had 178 methods in 29 files, and each could reach all of its state. The next work on speed changes how operations run, and had to mind 1,900 lines that only read states or wait for them. Steps also rested on some 20 calls of `dispatch` and 15 of `sealAll`, which nothing checked.

## The options

| Option | Verdict |
|---|---|
| Types in the same package, each with a pointer to the executor | Not built. The count of methods falls, but every field stays in reach. |
| Packages that call the executor back for all that they need | Not built. Scans alone would need seven callbacks. |
| Packages that read only sealed states, and leave opening, sealing and replying to the executor | Chosen |

| Package | Lines | Keeps | Asks of the executor |
|---|--:|---|---|
| `scan` | 753 | Pages and cuts | The memory's use |
| `watch` | 695 | Watches, their renewals, and followed prefixes | A slot's `register.Env` |
| `tidy` | 336 | The hand, its credit, and what it has found | `tidy.Owner`, with six methods, since collecting is a write |
| `view` | 84 | Nothing. It reads a slot now, or as of a cut. | Nothing |

The executor has 125 methods left, with the assertions. Each package's part of a slot lies inside the tenure, so a write follows no new pointer. Undos stayed, since they are part of sealing.

## That nothing changed

A hundred seeds with shops and followers took exactly the same 2,808,984 steps and 1,237,955 frames before and after, but for one difference: a scan's reply now counts its header of a few bytes as waiting, like any other reply. With that undone for the comparison, all totals were equal.

`BenchmarkOperations`, in ns for each request, ran alternately on two cores of a machine with a load of about 70. "After" has the assertions too. The noise is larger than any difference, so this shows only that there is no large cost.

| Load | Before | After |
|---|---|---|
| hot | 2,795, 2,579, 3,010 | 2,485, 2,704, 2,818 |
| spread | 11,877, 11,570, 11,505 | 11,087, 10,245, 10,364 |

## The assertions

| Where | What holds |
|---|---|
| The clock changes, a barrier is set, tidying begins, the table moves its bytes, a step ends | No register is open |
| Between steps, before each input, as a step is flushed and as it ends | No event and no mail awaits `dispatch` |
| A step ends | Every reply has its barrier, and every woken watch has run |
| A tenure begins or ends | It holds no reply, operation, watch or cut |
| A batch ends | The sums that admit requests are not negative, and some operation that was put off has a turn |
| A register is sealed, closed or grouped | It is in no operation |

Each compares a few words, and four planted mistakes show that a forgotten call is caught by an ordinary story. They found no forgotten call in the server, and one in a test that proposes by hand.

Two were left out on purpose. An import may lower a register's version. And nothing asserts that a damaged register is never sealed, since stored bytes must not be able to stop a node.
