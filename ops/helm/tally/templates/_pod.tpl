{{/* The pod of one role. It takes `values`, `role` and `node`, which names its folder's secret. */}}
{{- define "tally.pod" -}}
metadata:
  labels: { app: tally, role: {{ .role }}, node: {{ .node }} }
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  # As under systemd. A gateway may need it to pass on a surge's accepted payments.
  terminationGracePeriodSeconds: 90
  securityContext:
    runAsNonRoot: true
    runAsUser: 7400
    fsGroup: 7400
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: { type: RuntimeDefault }
  {{- if ne .role "prover" }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: { app: tally, role: {{ .role }} }
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: { app: tally, role: {{ .role }} }
  {{- end }}
  containers:
    - name: tally
      image: {{ required "set image to one built from ops/Dockerfile" .values.image | quote }}
      # The folder is unpacked in memory, so that no key lies on a volume.
      command:
        - sh
        - -ec
        - |
          mkdir -p /node/folder
          tar -C /node/folder -xzf /secret/folder.tgz --exclude ./data --exclude ./object-store --exclude ./notary --exclude ./chain-clock
          {{- if eq .role "replica" "mirror" "gateway" }}
          mkdir -p /volume/data /volume/object-store /volume/notary
          for name in data object-store notary chain-clock; do
            ln -sfn "/volume/$name" "/node/folder/$name"
          done
          {{- end }}
          exec tally {{ .role }} --dir /node/folder --probes '[::]:7499'
      {{- if eq .role "prover" }}
      env:
        - name: TALLY_PROVER_NAME
          valueFrom:
            fieldRef: { fieldPath: metadata.name }
      {{- else if eq .role "gateway" }}
      env:
        - name: TALLY_TRUSTED_PROXIES
          value: {{ join "," (.values.gateway.web).trustedProxies | quote }}
        {{- with .values.gateway.otlpEndpoint }}
        - name: OTEL_EXPORTER_OTLP_ENDPOINT
          value: {{ quote . }}
        {{- end }}
      {{- end }}
      resources: {{ toJson (index .values .role).resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      livenessProbe:
        httpGet: { path: /live, port: 7499 }
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: { path: /ready, port: 7499 }
        periodSeconds: 2
      volumeMounts:
        - { name: secret, mountPath: /secret, readOnly: true }
        - { name: node, mountPath: /node }
        {{- if eq .role "replica" "mirror" "gateway" }}
        - { name: volume, mountPath: /volume }
        {{- end }}
  volumes:
    - name: secret
      secret: { secretName: {{ .node }} }
    - name: node
      emptyDir: { medium: Memory }
{{- end }}
