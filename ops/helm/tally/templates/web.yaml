{{- /* Each gateway has its own name, since a call is sealed to one gateway's key. */}}
{{- $web := .Values.gateway.web | default dict }}
{{- if $web.domain }}
{{- range $index := until (int .Values.gateway.count) }}
{{- $node := printf "gateway-%d" $index }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $node }}
  annotations: {{ toJson $web.annotations }}
spec:
  {{- with $web.ingressClass }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls:
    - hosts: [{{ $node }}.{{ $web.domain }}]
      {{- with $web.tlsSecret }}
      secretName: {{ quote . }}
      {{- end }}
  rules:
    - host: {{ $node }}.{{ $web.domain }}
      http:
        paths:
          {{- range list "/call" "/session" }}
          - path: {{ . }}
            pathType: Exact
            backend:
              service: { name: {{ $node }}-internal, port: { number: 7400 } }
          {{- end }}
{{- end }}
{{- end }}
