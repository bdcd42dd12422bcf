# The chart's guard on pods goes stale after a reinstall

**Found by** a tester, which was a model. No release had the guard.

**How it showed.** After `helm uninstall` and `helm install`, a ready pod could be deleted while two others were not ready. After `guard=false` and `true` in an outage, none could ever be.

**Cause.** Kubernetes' issue 130887: once no binding names a built-in kind of parameter, the API server stops following that kind until it restarts.

**A wrong guess** was that keeping the policy would do. That issue says that it takes a binding.

**Fix.** The chart adds a policy and a binding that refuse nothing, and that Helm keeps. **Cost:** an uninstall leaves those two.

**Test.** `test/containers/rollout.sh` takes the guard away and puts it back, and failed before.
