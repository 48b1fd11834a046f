# shellcheck shell=bash
# For the checks: a control plane on loopback, in a directory that is deleted at the end.
set -euo pipefail
chart=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/chart
work=$(mktemp -d)
clean_up() {
  local status=$?
  { kill -9 $(jobs -p); wait; } 2>/dev/null || true
  ((status == 0)) || tail -n 15 "$work"/*.log
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

address=127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1)).1
export KUBECONFIG=$work/config KUBECACHEDIR=$work/cache HELM_CACHE_HOME=$work/helm HELM_CONFIG_HOME=$work/helm

await() {
  local end=$((SECONDS + 90))
  until "$@" >await.log 2>&1; do
    ((SECONDS < end)) || { echo "gave up waiting for: $*" >&2 && return 1; }
    sleep 0.3
  done
}

# Takes the key that signs service accounts' tokens.
start_api_server() {
  kube-apiserver --etcd-servers "http://$address:2379" --bind-address "$address" --advertise-address "$address" \
    --endpoint-reconciler-type none --cert-dir certificates --token-auth-file tokens --authorization-mode RBAC \
    --service-account-issuer "https://$address:6443" --service-account-key-file "$1" --service-account-signing-key-file "$1" \
    --service-cluster-ip-range 10.0.0.0/24 --disable-admission-plugins ServiceAccount,TaintNodesByCondition >api.log 2>&1 &
  api_server=$!
}

start_control_plane() {
  local token=$RANDOM$RANDOM$RANDOM$RANDOM
  echo "$token,admin,admin,system:masters" >tokens
  openssl genrsa -out accounts.key 2048 2>/dev/null
  etcd --data-dir etcd --listen-client-urls "http://$address:2379" \
    --advertise-client-urls "http://$address:2379" --listen-peer-urls "http://$address:2380" >etcd.log 2>&1 &
  start_api_server accounts.key
  await test -s certificates/apiserver.crt
  {
    kubectl config set-cluster test --server "https://$address:6443" --certificate-authority certificates/apiserver.crt
    kubectl config set-credentials test --token "$token"
    kubectl config set-context test --cluster test --user test --namespace fenceline
    kubectl config use-context test
  } >/dev/null
  await kubectl get --raw /readyz
  kube-scheduler --kubeconfig config --secure-port 0 --leader-elect=false >scheduler.log 2>&1 &
  kube-controller-manager --kubeconfig config --secure-port 0 --leader-elect=false \
    --controllers statefulset,daemonset,persistentvolume-binder,disruption,resourcequota >controllers.log 2>&1 &
}
