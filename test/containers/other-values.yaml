# Takes the branches of deploy/helm that its defaults do not.
imagePullSecrets: [{name: registry}]
nodes: 3
zones: 0
nodeSelector: {pool: storage}
tolerations: [{key: storage, operator: Exists}]
podAnnotations: {team: "platform: core"}
cpu: 1500m
storageClass: fast
flags: [--require-ids]
hostPaths: false
backup: {every: 1h30m, keepDays: 0, storageClass: far}
