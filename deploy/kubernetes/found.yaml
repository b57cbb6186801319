# Makes and founds the volume of server @ID@, once. This is not an init container of the
# StatefulSet, because volumes that are lost later must come back empty, not founded.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-driftproof-@ID@
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 100Gi }
---
apiVersion: v1
kind: Pod
metadata:
  name: driftproof-found-@ID@
  labels: { app: driftproof-found }
spec:
  restartPolicy: Never
  enableServiceLinks: false
  automountServiceAccountToken: false
  securityContext: { runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532 }
  # A volume stays on the machine, or in the zone, of the first pod that uses it. So these pods are placed as the servers will be.
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: { app: driftproof-found }
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: { app: driftproof-found }
  initContainers:
    - name: found
      image: driftproof
      args: [found, --config=/etc/driftproof/driftproof.toml]
      resources:
        requests: { cpu: "2", memory: 4Gi }
      securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
      volumeMounts:
        - { name: data, mountPath: /var/lib/driftproof }
        - { name: config, mountPath: /etc/driftproof, readOnly: true }
  # The scheduler forgets a pod that has finished, and would give its machine to the next. This keeps the pod running.
  containers:
    - name: hold
      image: registry.k8s.io/pause:3.10
      securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
  volumes:
    - { name: data, persistentVolumeClaim: { claimName: data-driftproof-@ID@ } }
    - { name: config, secret: { secretName: driftproof-@ID@, defaultMode: 0440 } }
