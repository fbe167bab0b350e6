{{/* A longer name would overflow the label in which a StatefulSet keeps its pods' revision. */}}
{{- define "waybill.name" -}}
{{- $name := contains "waybill" .Release.Name | ternary .Release.Name (print .Release.Name "-waybill") -}}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,51}$" $name) -}}
{{- fail (printf "Choose another release name: %s must start with a letter, and have no dot and at most 52 characters" $name) -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{/* A pod's host is its name and this domain. The kubelet writes that into the pod's hosts file, so a node can bind before DNS knows it. */}}
{{- define "waybill.domain" -}}
{{ include "waybill.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end -}}

{{- define "waybill.labels" -}}
app.kubernetes.io/name: waybill
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}

{{/* This leaves out the pods for maintenance. */}}
{{- define "waybill.selector" -}}
{{ include "waybill.labels" . }}
app.kubernetes.io/component: node
{{- end -}}

{{- define "waybill.proxySelector" -}}
{{ include "waybill.labels" . }}
app.kubernetes.io/component: proxy
{{- end -}}

{{- define "waybill.upkeepSelector" -}}
{{ include "waybill.labels" . }}
app.kubernetes.io/component: upkeep
{{- end -}}

{{- define "waybill.image" -}}
{{ printf "%s:%s" (required "Set image.repository" .Values.image.repository) (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end -}}

{{- define "waybill.metadata" -}}
namespace: {{ .Release.Namespace | quote }}
labels: {{- include "waybill.labels" . | nindent 2 }}
{{- end -}}

{{- define "waybill.tlsSecret" -}}
{{- if eq (empty .Values.tls.issuer) (empty .Values.tls.secret) -}}
{{- fail "Set exactly one of tls.issuer and tls.secret" -}}
{{- end -}}
{{ .Values.tls.secret | default (print (include "waybill.name" .) "-tls") | quote }}
{{- end -}}
