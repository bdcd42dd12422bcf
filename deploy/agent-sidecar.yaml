# A pod whose program reaches regrid through an agent at 127.0.0.1:6379. It needs Kubernetes 1.29 or later, which
# starts such a sidecar before the program and stops it after. Put the cluster's ca.pem in the ConfigMap regrid-ca.
apiVersion: v1
kind: Pod
metadata:
  name: rides
spec:
  initContainers:
    - name: regrid-agent
      image: regrid
      restartPolicy: Always
      args: [agent, --addr, "regrid:7400", --ca, /regrid-ca/ca.pem, --listen, "127.0.0.1:6379", --http, ":9401"]
      ports: [{name: metrics, containerPort: 9401}]
      startupProbe: {httpGet: {path: /healthz, port: 9401}, periodSeconds: 1, failureThreshold: 30}
      livenessProbe: {httpGet: {path: /healthz, port: 9401}}
      resources: {requests: {cpu: 100m, memory: 64Mi}}
      securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts: [{name: regrid-ca, mountPath: /regrid-ca, readOnly: true}]
  containers:
    - name: rides
      image: your-program
      env: [{name: REDIS_URL, value: "redis://127.0.0.1:6379"}]
  volumes:
    - name: regrid-ca
      configMap: {name: regrid-ca}
