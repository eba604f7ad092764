{{- $role := list . "etcd" -}}
{{ include "stitch.headless" (list . "etcd" 2379) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-etcd
  labels: {{ include "stitch.labels" $role }}
spec:
  serviceName: {{ .Release.Name }}-etcd
  replicas: {{ .Values.etcd.replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
    spec:
      {{- include "stitch.server" $role | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: etcd
          image: {{ include "stitch.image" . }}
          args:
            - etcd
            - --data=/data/etcd
            - --certs=/certs
            - --listen=$(POD).{{ include "stitch.domain" $role }}:2379
            - --members={{ include "stitch.etcd" . }}
            {{- if ternary .Release.IsInstall .Values.etcd.bootstrap (kindIs "invalid" .Values.etcd.bootstrap) }}
            - --bootstrap-if-new
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # Its peers would refuse a new pod's address until their DNS knows it. They still
            # check its certificate.
            - {name: ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION, value: "true"}
          # The disruption budget lets the next member go as soon as this one is ready.
          readinessProbe:
            exec: {command: [stitch, ready, "--member=127.0.0.1:2379", --certs=/certs]}
            timeoutSeconds: 10
          resources: {requests: {cpu: 100m, memory: 256Mi}}
          securityContext: {{- include "stitch.confined" list | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: {{ .Release.Name }}-etcd, defaultMode: 0440}}
  volumeClaimTemplates: {{- include "stitch.disk" (list . .Values.etcd.diskGiB) | nindent 4 }}
