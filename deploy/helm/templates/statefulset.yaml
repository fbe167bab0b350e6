apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "waybill.name" . }}
  {{- include "waybill.metadata" . | nindent 2 }}
spec:
  serviceName: {{ include "waybill.name" . }}-nodes
  replicas: {{ .Values.maintenance | ternary 0 (add .Values.voters .Values.nonVoters) }}
  # The first pod cannot become ready without the others. Updates still go one at a time.
  podManagementPolicy: Parallel
  # A node that has restarted takes its tables back over about 20 s, and only then should the next one stop.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "waybill.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "waybill.selector" . | nindent 8 }}
      # A node reads its settings only as it starts, so a change to them must replace the pods.
      annotations: {{ merge (dict "checksum/settings" (include "waybill.settings" . | sha256sum)) .Values.podAnnotations | toJson }}
    spec:
      {{- include "waybill.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "waybill.selector" . | nindent 18 }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        # Voters are counted by themselves, since an even spread of all pods could still put most of them in one zone.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "waybill.selector" . | nindent 14 }}
            matchExpressions:
              - {key: apps.kubernetes.io/pod-index, operator: In, values: {{ until (int .Values.voters) | toStrings | toJson }}}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "waybill.selector" . | nindent 14 }}
      {{- end }}
      containers:
        - {{ include "waybill.container" . | indent 10 | trim }}
            - name: WAYBILL_NODE_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: WAYBILL_NODE_ADDRESS
              value: $(WAYBILL_NODE_ID).{{ include "waybill.domain" . }}:{{ .Values.ports.http }}:{{ .Values.ports.raft }}
            # Kubernetes copies this label from the machine since 1.35. Before that it is empty, which means no zone.
            - name: WAYBILL_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # These three let `kubectl exec POD -- waybill ...` work as it is.
            - name: WAYBILL_URI
              value: https://$(WAYBILL_NODE_ID).{{ include "waybill.domain" . }}:{{ .Values.ports.http }}
            - name: WAYBILL_CA
              value: /etc/waybill/ca.crt
            - name: WAYBILL_CREDENTIAL
              value: admin:$(WAYBILL_AUTH_ADMIN_SECRET)
          args: [serve, --config, /etc/waybill/waybill.properties]
          ports:
            - {name: https, containerPort: {{ .Values.ports.http }}}
            - {name: raft, containerPort: {{ .Values.ports.raft }}}
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # An election makes every node unready at once, while each holds its requests for up to 10 s and then answers them.
          # So a pod leaves the service only after longer than that.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 8
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.volume.size }}}
