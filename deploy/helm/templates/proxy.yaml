{{- $name := print (include "waybill.name" .) "-proxy" }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  {{- include "waybill.metadata" . | nindent 2 }}
data:
  haproxy.cfg: | {{- include "waybill.proxyConfig" . | nindent 4 }}
---
# HAProxy resends for clients that do not. It has pods of its own, so that it outlives the node that it waits for.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  {{- include "waybill.metadata" . | nindent 2 }}
spec:
  replicas: {{ .Values.maintenance | ternary 0 .Values.proxy.replicas }}
  selector:
    matchLabels: {{- include "waybill.proxySelector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "waybill.proxySelector" . | nindent 8 }}
    spec:
      {{- include "waybill.anyPod" . | nindent 6 }}
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "waybill.labels" . | nindent 20 }}
      volumes:
        - name: config
          projected:
            defaultMode: 288 # r--r-----
            sources:
              - configMap: {name: {{ $name }}}
              - secret:
                  name: {{ include "waybill.tlsSecret" . }}
                  # HAProxy looks for a certificate's key under this name.
                  items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.crt.key}]
              {{- include "waybill.authority" . | nindent 14 }}
      containers:
        - name: haproxy
          image: {{ quote .Values.proxy.image }}
          resources: {{ toJson .Values.proxy.resources }}
          {{- include "waybill.confinement" . | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /etc/waybill, readOnly: true}
          env:
            - {name: FRONT, value: "0.0.0.0:{{ .Values.ports.http }}"}
            - {name: CERTIFICATE, value: /etc/waybill/tls.crt}
            - {name: AUTHORITY, value: /etc/waybill/ca.crt}
          command: [sh, -c]
          # It reloads for a renewed certificate or a new node. The earlier process finishes its requests.
          # Kubernetes makes one dollar sign of two.
          args:
            - |
              seen=`cksum /etc/waybill/*`
              while sleep 2 && kill -0 $$$$; do
                now=`cksum /etc/waybill/*`
                [ "$now" = "$seen" ] || kill -USR2 $$$$
                seen=$now
              done &
              exec haproxy -W -db -f /etc/waybill/haproxy.cfg
          ports:
            - {name: https, containerPort: {{ .Values.ports.http }}}
          readinessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 8
          lifecycle:
            # Once the service has forgotten the pod, HAProxy finishes its requests and ends, and this ends with it.
            preStop:
              exec: {command: [sh, -c, "sleep 5; kill -USR1 1; sleep 55"]}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  {{- include "waybill.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "waybill.proxySelector" . | nindent 6 }}
