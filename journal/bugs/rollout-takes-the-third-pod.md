# A Kubernetes rollout took a pod that the majority needed

**Found by** a tester, which was a model, on a control plane of Kubernetes 1.34. With pods 0 and 1 unready, `kubectl rollout restart` deleted pod 4.

**Cause.** The manifest's comment said that updates go one at a time. By `stateful_set_control.go`, under the `Parallel` policy they wait only for pods with higher numbers, and they delete, so no disruption budget is asked.

| Option | Why, or why not |
|---|---|
| `OrderedReady` | It waits for all pods. But no node is ready alone, so the second would never be made. |
| `maxUnavailable` | It is behind a feature gate, and how it counts old, unready pods has changed between releases. |
| A `preStop` hook | It can delay a deletion, and not refuse it. |
| `OnDelete`, and `regrid status --wait` between pods | Status is not healthy while memory is full, so the rollout that brings more would never start. |
| **`OnDelete`, and a script that evicts** | `/readyz` already means that the next node may go. |

**Fix.** `deploy/rollout.sh` takes a pod only while all the others are ready. It looks for itself, since by `eviction.go` every eviction passes if there is no budget. The budget then closes the race with a drain.
An old pod that is unready goes first, so that a bad template can be taken back.

**Test.** `TestARolloutTakesAPodOnlyWhileAllOthersAreReady` has a mock of `kubectl`. `test/containers/rollout.sh` has a real 1.34.3 control plane, with no kubelet.

**What is left.** `kubectl delete pod` asks nobody.
