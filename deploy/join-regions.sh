#!/usr/bin/env bash
# Gives each region's namespace what the chart's releases must share: the secret, the certificate, and a token with
# which a controller in one region rents pods in another. Run it again after adding a region. See docs/kubernetes.md.
set -euo pipefail
umask 077
usage() { echo "usage: $0 REGION=CONTEXT/NAMESPACE REGION=CONTEXT/NAMESPACE..." >&2; exit 2; }
(($# > 1)) || usage
for place; do [[ $place =~ ^[a-z0-9-]+=.+/[a-z0-9-]+$ ]] || usage; done
refuse() { echo "$*" >&2; exit 1; }
twice=$(for place; do echo "${place%%=*}"; echo "${place#*=}"; done | sort | uniq -d)
[[ -z $twice ]] || refuse "each region needs a name and a namespace of its own, but these are repeated: $twice"
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
mkdir "$work/access"

there() { local rest=${place#*=}; kubectl --context "${rest%/*}" --namespace "${rest##*/}" "$@"; }
put() { there create "$@" --dry-run=client -o yaml | there apply --server-side --force-conflicts -f - >/dev/null; }
field() { there get secret "$1" --ignore-not-found -o go-template="{{ with .data }}{{ index . \"$2\" | base64decode }}{{ end }}"; }

# What a region already has is kept, since its store and its clients depend on it.
names=DNS:api,DNS:localhost,IP:127.0.0.1
for place; do
    for pair in lanternfall/SECRET lanternfall-tls/tls.crt lanternfall-tls/tls.key; do
        field "${pair%/*}" "${pair#*/}" >"$work/found"
        [[ -s $work/found ]] || continue
        [[ -e $work/${pair#*/} ]] || cp "$work/found" "$work/${pair#*/}"
        cmp -s "$work/found" "$work/${pair#*/}" || refuse "${place%%=*} has another ${pair%/*}: it is in another fleet"
    done
    joined=$(there get secret access --ignore-not-found -o go-template='{{ range $file, $_ := .data }}{{ $file }} {{ end }}')
    for file in $joined; do
        [[ " $*" == *" ${file%.*}="* ]] ||
            refuse "${place%%=*} is joined to ${file%.*} too. Name every region, or first delete each one's Secret \`access\` to leave that one out"
    done
    api=api.${place##*/}
    names+=,DNS:$api,DNS:$api.svc,DNS:$api.svc.cluster.local
done
[[ -e $work/SECRET ]] || openssl rand -hex 32 >"$work/SECRET"
[[ -e $work/tls.crt ]] || openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 \
    -subj /CN=lanternfall -addext "subjectAltName=$names" -keyout "$work/tls.key" -out "$work/tls.crt"
certificate=$(openssl x509 -noout -text -in "$work/tls.crt")

for place; do
    [[ $certificate == *"DNS:api.${place##*/}.svc"* ]] || echo "the fleet's certificate does not name api.${place##*/}.svc, so clients there must expect the name api" >&2
    put namespace "${place##*/}"
    put secret generic lanternfall --from-file "$work/SECRET"
    put secret tls lanternfall-tls --cert "$work/tls.crt" --key "$work/tls.key"
    put serviceaccount peer-controller
    there apply -f - >/dev/null <<<'{"apiVersion": "v1", "kind": "Secret", "type": "kubernetes.io/service-account-token",
        "metadata": {"name": "peer-controller", "annotations": {"kubernetes.io/service-account.name": "peer-controller"}}}'
    there wait secret/peer-controller --for 'jsonpath={.data.token}' --timeout 60s >/dev/null
    field peer-controller token >"$work/access/${place%%=*}.token"
    field peer-controller ca.crt >"$work/access/${place%%=*}.crt"
done
for place; do put secret generic access --from-file "$work/access"; done
