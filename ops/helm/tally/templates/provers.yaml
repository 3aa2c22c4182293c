# The operator asks the provers' one folder for its status by this name.
apiVersion: v1
kind: Service
metadata:
  name: prover-0
spec:
  selector: { app: tally, role: prover }
  # One that lacks a key is not ready, and must still say why.
  publishNotReadyAddresses: true
  ports:
    - { name: metrics, port: 7400 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: prover
spec:
  # A prover is ready once a dispatcher has it, so an upgrade stays inside the pool's headroom.
  strategy:
    rollingUpdate: { maxSurge: 25%, maxUnavailable: 10% }
  replicas: {{ .Values.prover.count }}
  selector:
    matchLabels: { app: tally, role: prover }
  template:
    {{- include "tally.pod" (dict "values" .Values "role" "prover" "node" "prover-0") | nindent 4 }}
