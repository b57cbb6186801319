# Three gateways, beside the five servers. For more, enroll them, and add their secrets below. See deploy/README.md.
apiVersion: v1
kind: Service
metadata:
  name: driftproof-gateway
spec:
  # Each gateway has a name of its own, so that clients spread over them, keep a standby, and can leave one that drains.
  clusterIP: None
  # Clients hear of a gateway before it is ready, and still use it while it drains.
  publishNotReadyAddresses: true
  selector: { app: driftproof-gateway }
  ports:
    - { name: door, port: 7400 }
    - { name: datagrams, port: 7400, protocol: UDP }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftproof-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: driftproof-gateway }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftproof-gateway
spec:
  serviceName: driftproof-gateway
  replicas: 3
  # Pod driftproof-gateway-N is gateway N.
  ordinals: { start: 1 }
  podManagementPolicy: Parallel
  # A rolling update ignores the PodDisruptionBudget, and stops a gateway while others are down. Use roll.sh.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: driftproof-gateway }
  template:
    metadata:
      labels: { app: driftproof-gateway }
    spec:
      # At SIGTERM a gateway drains its clients for up to a minute.
      terminationGracePeriodSeconds: 75
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532 }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: driftproof-gateway }
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: driftproof-gateway }
      containers:
        - name: gateway
          image: driftproof
          args: [gateway, "--config=/etc/driftproof/gateway-$(GATEWAY)/driftproof.toml"]
          env:
            - name: GATEWAY
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            # Kubernetes 1.35 and later copy this label from the machine. Without it, the config file's zone counts.
            - name: DRIFTPROOF_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          ports:
            - { name: door, containerPort: 7400 }
            - { name: datagrams, containerPort: 7400, protocol: UDP }
          startupProbe:
            httpGet: { path: /livez, port: door, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 30
          livenessProbe:
            httpGet: { path: /livez, port: door, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: door, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
          volumeMounts:
            - { name: gateway-1, mountPath: /etc/driftproof/gateway-1, readOnly: true }
            - { name: gateway-2, mountPath: /etc/driftproof/gateway-2, readOnly: true }
            - { name: gateway-3, mountPath: /etc/driftproof/gateway-3, readOnly: true }
      volumes:
        - { name: gateway-1, secret: { secretName: driftproof-gateway-1, defaultMode: 0440 } }
        - { name: gateway-2, secret: { secretName: driftproof-gateway-2, defaultMode: 0440 } }
        - { name: gateway-3, secret: { secretName: driftproof-gateway-3, defaultMode: 0440 } }
