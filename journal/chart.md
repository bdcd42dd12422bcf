# A Helm chart that founds once

## The problem

`regrid init` is harmless on nodes that have a cluster. The danger is nodes that have *lost* one: they look new, and an empty cluster under the old names and passwords answers stock clients as if nothing had been written.
So the manifest had no Job, and the operator founded by hand. People who run `helm install` expect a cluster that serves.

| Option | Founds a second time |
|---|---|
| A Job among the chart's objects | At `helm rollback` to the first revision |
| A `post-install` hook | At a reinstall, and at each `helm template` that is applied, where `.Release.IsInstall` is always true |
| The same, under `--set found=true` | Once that value is in a file |
| Consent with a date, which runs out | Never, but every install needs a computed flag, and a script would compute it each time |
| A Job that claims a ConfigMap through the API | Never, but it needs a role, a token and a Kubernetes client in the binary |
| **A hook, only if `lookup` works and finds no volume claim and no ConfigMap from before** | Only if the whole namespace is gone. Nothing in Kubernetes can tell that from a first install. |

Only the last was built. Its trap is that `lookup` gives an empty map both for "not found" and for "not connected". A lookup of a *list* tells them apart, since an empty list still has `items`.

## Smaller choices

- **`deploy/kubernetes.yml` is gone**, and not generated. It had to be edited for the image anyway. With default values the chart's StatefulSet, Services and budget differ from it only in order and comments.
- **The names stay fixed.** A StatefulSet's selector cannot change, so names by release would have shut out the manifest's users, and certificates name the Services.
- **An upgrade may drop one node at most.** `helm upgrade --set image=...` forgets earlier values, which would take nine nodes to five at once. A rollback renders nothing, so the chart cannot guard that.
- **`init --wait`.** `init` gave nodes 5 s. A Job's own retries double their pause, so they would end an install minutes after its last pod had started.
- `helm install --wait` might have waited for ready pods before running the hook that makes them ready. With `OnDelete`, neither Helm 3.19 nor 4.2 does.

## A bug that the real control plane found

The changelog told users of release 5 to apply the new manifest. Kubernetes refuses that: it had filled in `rollingUpdate`, which `OnDelete` forbids, and no kind of apply removes a field that nobody set.
The earlier test had begun from the new manifest. The manual now has a `kubectl patch` first, and `test/containers/rollout.sh` runs those lines from the manual, on a StatefulSet with the old strategy.

## The dashboard

Debian and conda-forge have no Grafana, and its linter was not run either. So the JSON has never been opened there. The test fills in its variables, and demands a number and the legend's labels from a real Prometheus, for every query.
Its first version chose one node for "All", and passed by luck.

## Not tried

A kubelet, a scheduler, real volumes, DNS in a cluster, the image's build, Argo CD, and a systemd that runs the units. `systemd-analyze verify` reads them.
