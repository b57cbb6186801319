# Makes and founds the volume of server @ID@, once. This is not an init container of the
# StatefulSet, because a volume that is lost later must come back empty, not founded.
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
  containers:
    - name: found
      image: driftproof
      args: [found, --config=/etc/driftproof/driftproof.toml]
      volumeMounts:
        - { name: data, mountPath: /var/lib/driftproof }
        - { name: config, mountPath: /etc/driftproof, readOnly: true }
  volumes:
    - { name: data, persistentVolumeClaim: { claimName: data-driftproof-@ID@ } }
    - { name: config, secret: { secretName: driftproof-@ID@, defaultMode: 0440 } }
