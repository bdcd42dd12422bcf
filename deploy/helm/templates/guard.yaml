{{- if and .Values.guard (semverCompare ">=1.30-0" .Capabilities.KubeVersion.Version) }}
# A deletion, unlike an eviction, asks no disruption budget.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: regrid-pods.{{ .Release.Namespace }}
spec:
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    objectSelector:
      matchLabels: {app.kubernetes.io/name: regrid}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
  matchConditions:
    - name: not-kubernetes-itself
      expression: "!request.userInfo.username.matches('^system:(node:|kube-|serviceaccount:kube-system:)')"
  validations:
    - expression: >-
        has(oldObject.metadata.deletionTimestamp) || params.status.disruptionsAllowed > 0 ||
        !oldObject.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')
      message: another pod is not ready, so a majority may need this one. Wait, or scale to 0 to stop all nodes
---
# `helm rollback` and `kubectl scale` run no template.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: regrid-nodes.{{ .Release.Namespace }}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], resources: [statefulsets, statefulsets/scale], resourceNames: [regrid], operations: [UPDATE]}
  variables:
    - {name: nodes, expression: "object.spec.?replicas.orValue(0)"}
  validations:
    - expression: variables.nodes == 0 || variables.nodes >= oldObject.spec.?replicas.orValue(0) - 1
      message: shrink by one at a time, each after 'regrid node remove'
{{- range list "pods" "nodes" }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: regrid-{{ . }}.{{ $.Release.Namespace }}
spec:
  policyName: regrid-{{ . }}.{{ $.Release.Namespace }}
  validationActions: [Deny]
  {{- if eq . "pods" }}
  paramRef: {name: regrid, namespace: {{ quote $.Release.Namespace }}, parameterNotFoundAction: Allow}
  {{- end }}
  matchResources:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote $.Release.Namespace }}}
{{- end }}
---
# Once no binding names a budget, an API server stops following budgets until it restarts (kubernetes/kubernetes#130887).
# So this pair outlasts an uninstall. It refuses nothing.
{{- $anchor := printf "regrid-anchor.%s.%s" .Release.Name .Release.Namespace }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $anchor }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  failurePolicy: Ignore
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], resourceNames: [{{ $anchor }}], operations: [DELETE]}
  validations:
    - expression: "true"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $anchor }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  policyName: {{ $anchor }}
  validationActions: [Audit]
  paramRef: {name: regrid, namespace: {{ quote .Release.Namespace }}, parameterNotFoundAction: Allow}
{{- end }}
