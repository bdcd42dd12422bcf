{{/* Takes a count and a port, and gives the addresses of the first so many nodes. */}}
{{- define "regrid.addresses" -}}
{{- range $i := until (int (first .)) }}{{ if $i }},{{ end }}regrid-{{ $i }}.regrid-nodes:{{ last $ }}{{ end }}
{{- end }}

{{/*
Gives the reason not to found a cluster, or nothing. Empty nodes cannot tell a first start from the loss of all volumes,
after which a new cluster would answer as if nothing had ever been written. So this needs proof that the namespace has had none.
Without a connection to Kubernetes, as under `helm template`, a lookup gives an empty map, and not even an empty list.
*/}}
{{- define "regrid.whyNotFound" -}}
{{- if not .Values.found -}}
found is false
{{- else if not .Release.IsInstall -}}
this is an upgrade
{{- else -}}
{{- $claims := lookup "v1" "PersistentVolumeClaim" .Release.Namespace "" -}}
{{- $earlier := lookup "v1" "ConfigMap" .Release.Namespace "regrid-installed" -}}
{{- range $claims.items }}{{ if regexMatch "^(data-regrid-[0-9]+|regrid-backups)$" .metadata.name }}{{ $earlier = . }}{{ end }}{{ end -}}
{{- if not $claims -}}
Helm could not look for an earlier one
{{- else if $earlier -}}
{{ $earlier.metadata.name }} is left from an earlier one
{{- end -}}
{{- end -}}
{{- end }}

{{/* What all pods have in common. */}}
{{- define "regrid.pod" -}}
automountServiceAccountToken: false
# They would be variables that start with REGRID_, which regrid reads as flags.
enableServiceLinks: false
{{- range $field, $value := pick .Values "imagePullSecrets" "nodeSelector" "tolerations" }}
{{- if $value }}
{{ $field }}: {{ toJson $value }}
{{- end }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  # The default changes every file at each mount, after which the data looks restored from a backup.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What all containers have in common. */}}
{{- define "regrid.container" -}}
image: {{ required "build deploy/Containerfile, push it, and name it: --set image=REGISTRY/regrid:VERSION" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes a password's file, and gives a volume with just that and the authority's certificate. */}}
{{- define "regrid.login" -}}
- name: creds
  secret:
    secretName: regrid-creds
    defaultMode: 288 # 0440
    items: [{key: ca.pem, path: ca.pem}, {key: {{ . }}, path: {{ . }}}]
{{- end }}
