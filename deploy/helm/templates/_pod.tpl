{{- define "waybill.anyPod" -}}
automountServiceAccountToken: false
# The variables that describe a service named waybill-* would be taken for settings.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # Otherwise each start would open the node's private files to its group.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end -}}

{{- define "waybill.confinement" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* The source of ca.crt in a projected volume. */}}
{{- define "waybill.authority" -}}
- {{ empty .Values.tls.authorityConfigMap | ternary "secret" "configMap" }}:
    name: {{ empty .Values.tls.authorityConfigMap | ternary (include "waybill.tlsSecret" .) (quote .Values.tls.authorityConfigMap) }}
    items: [{key: ca.crt, path: ca.crt}]
{{- end -}}

{{/* What a node's pod shares with the one that takes its place for maintenance. It ends in the list of volumes. */}}
{{- define "waybill.pod" -}}
serviceAccountName: {{ include "waybill.name" . }}
{{ include "waybill.anyPod" . }}
volumes:
  - name: config
    projected:
      defaultMode: 288 # r--r-----
      sources:
        - configMap: {name: {{ include "waybill.name" . }}}
        - secret:
            name: {{ include "waybill.tlsSecret" . }}
            items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}]
        {{- include "waybill.authority" . | nindent 8 }}
  - name: tmp
    emptyDir: {}
{{- end -}}

{{/* What their containers share. It ends in the list of variables. */}}
{{- define "waybill.container" -}}
name: waybill
image: {{ include "waybill.image" . }}
resources: {{ toJson .Values.resources }}
{{ include "waybill.confinement" . }}
workingDir: /var/lib/waybill
volumeMounts:
  - {name: config, mountPath: /etc/waybill, readOnly: true}
  - {name: data, mountPath: /var/lib/waybill}
  - {name: tmp, mountPath: /tmp}
{{- with .Values.environmentSecrets }}
envFrom:
  {{- range . }}
  - secretRef: {name: {{ quote . }}}
  {{- end }}
{{- end }}
env:
  - name: JAVA_OPTS
    value: {{ quote .Values.javaOptions }}
  - name: WAYBILL_AUTH_ADMIN_SECRET
    valueFrom:
      secretKeyRef:
        name: {{ required "Set auth.secret to a Secret that has the key admin-secret" .Values.auth.secret | quote }}
        key: admin-secret
{{- end -}}
