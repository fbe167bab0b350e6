{{- if .Values.maintenance }}
{{- range until (int (add .Values.voters .Values.nonVoters)) }}
{{- $node := printf "%s-%d" (include "waybill.name" $) . }}
---
# An idle pod with one stopped node's disk, settings and secrets.
apiVersion: v1
kind: Pod
metadata:
  name: {{ $node }}-maintenance
  {{- include "waybill.metadata" $ | nindent 2 }}
  annotations: {{ toJson $.Values.podAnnotations }}
spec:
  {{- include "waybill.pod" $ | nindent 2 }}
    - name: data
      persistentVolumeClaim: {claimName: data-{{ $node }}}
  terminationGracePeriodSeconds: 1
  containers:
    - {{ include "waybill.container" $ | indent 6 | trim }}
        - name: WAYBILL_NODE_ID
          value: {{ $node }}
        - name: WAYBILL_NODE_ADDRESS
          value: {{ $node }}.{{ include "waybill.domain" $ }}:{{ $.Values.ports.http }}:{{ $.Values.ports.raft }}
      command: [sleep, infinity]
{{- end }}
{{- end }}
