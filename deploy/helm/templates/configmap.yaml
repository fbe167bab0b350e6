apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "waybill.name" . }}
  {{- include "waybill.metadata" . | nindent 2 }}
data:
  waybill.properties: | {{- include "waybill.settings" . | trim | nindent 4 }}
