# Kubernetes took pods that a majority needed

**Found by** models that tried the chart; it was [left by an earlier fix](rollout-takes-the-third-pod.md). `kubectl delete pod` took a third pod of five, and `helm rollback` four of nine.

**Cause.** A deletion asks no disruption budget, and a rollback runs no template.

**Fix.** Two admission policies. One refuses to delete a ready pod while the budget is spent, unless Kubernetes itself asks. The other lets `replicas` fall only by one, or to 0.

**Test.** `test/containers/rollout.sh`, on a real control plane. The script deleted its pod within a second of the install, before the policy was in force. With 3 s between them it passes.

**Cost.** The policies need rights outside the namespace, and Kubernetes 1.30.

**What is left.** A policy cannot spend the budget, so deletions in one instant may all pass. Zones still need Kubernetes 1.35.
