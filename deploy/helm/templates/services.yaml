# One address for clients that know only one. It leads through HAProxy.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "waybill.name" . }}
  {{- include "waybill.metadata" . | nindent 2 }}
spec:
  selector: {{- include "waybill.proxySelector" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.http }}}
---
# A name for each node, which outlasts its pod's address.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "waybill.name" . }}-nodes
  {{- include "waybill.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  # No node is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {{- include "waybill.selector" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.http }}}
    - {name: raft, port: {{ .Values.ports.raft }}}
