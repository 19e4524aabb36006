{{- define "atmirror.labels" -}}
app.kubernetes.io/name: atmirror
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* What follows a pod's name in its peer address. */}}
{{- define "atmirror.peerSuffix" -}}
.{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc:2481
{{- end }}

{{/* The first three pods found the cluster, so that adding nodes restarts none. */}}
{{- define "atmirror.join" -}}
{{- range $i := until (min 3 .Values.nodes | int) }}{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $i }}{{ include "atmirror.peerSuffix" $ }}{{ end }}
{{- end }}
