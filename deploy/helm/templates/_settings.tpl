{{/* The properties file that all nodes share. What differs between them comes from variables. */}}
{{- define "waybill.settings" -}}
{{- $objectStorage := "^ *[a-z][a-z0-9]*://[^/]" -}}
{{- range splitList "," .Values.warehouse -}}
  {{- if not (regexMatch $objectStorage .) -}}
    {{- fail "Set warehouse to locations in object storage, such as s3://bucket/warehouse. Pods share no directory" -}}
  {{- end -}}
{{- end -}}
{{- if not (regexMatch (print $objectStorage "|^off$") .Values.archive.location) -}}
  {{- fail "Set archive.location to a place in object storage that engines cannot read, or to \"off\" for no continuous backup" -}}
{{- end -}}

{{- $members := list -}}
{{- range until (int .Values.voters) -}}
  {{- $id := printf "%s-%d" (include "waybill.name" $) . -}}
  {{- $members = printf "%s=%s.%s:%v:%v" $id $id (include "waybill.domain" $) $.Values.ports.http $.Values.ports.raft | append $members -}}
{{- end -}}
{{- $fixed := dict
  "members" (join ", " $members)
  "data.dir" "/var/lib/waybill/data"
  "backup.dir" "/var/lib/waybill/backups"
  "warehouse" .Values.warehouse
  "archive.location" .Values.archive.location
  "archive.retention" .Values.archive.retention
  "tls.certificate" "/etc/waybill/tls.crt"
  "tls.key" "/etc/waybill/tls.key"
  "tls.authority" "/etc/waybill/ca.crt" -}}
{{- range keys .Values.settings -}}
  {{- if or (hasKey $fixed .) (hasPrefix "node." .) (has . (list "auth.admin-secret" "auth.off" "insecure")) -}}
    {{- fail (printf "Remove %s from settings: the chart decides it" .) -}}
  {{- end -}}
{{- end -}}

{{- /* A forwarded port arrives on loopback, and a service takes a few seconds to forget a pod that stops. */ -}}
{{- $defaults := dict "http.bind" "0.0.0.0" "stop.delay" "5s" -}}
{{- range $key, $value := mergeOverwrite $defaults .Values.settings $fixed -}}
  {{- $text := kindIs "string" $value | ternary $value (toJson $value) -}}
  {{- if or (not (regexMatch "^[^\\s=:#!]+$" $key)) (regexMatch "[\\r\\n]" $text) -}}
    {{- fail (printf "The setting %q needs a name without spaces or any of =:#! and a value on one line" $key) -}}
  {{- end -}}
  {{- printf "%s = %s\n" $key $text | replace "\\" "\\\\" -}}
{{- end -}}
{{- end -}}
