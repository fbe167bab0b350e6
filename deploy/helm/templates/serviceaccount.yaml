apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "waybill.name" . }}
  {{- include "waybill.metadata" . | nindent 2 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
