#!/usr/bin/env bash
# Usage: run.sh go|typescript|workerd CORES RATE [PORT]
# Serves the notes app on those cores, such as 0-3, and measures it. It needs `npm ci` in typescript.
set -euo pipefail
kind=$1 cores=$2 rate=$3 addr=127.0.0.1:${4:-18080}
here=$(dirname "$(realpath "$0")")
source=$(realpath "$here/../../../..")
dir=$(mktemp -d)
trap '(($? == 0)) || tail "$dir/log"; kill $(jobs -p) 2>/dev/null && wait; rm -rf "$dir"' EXIT
mkdir -p "$dir/app/data"
go build -C "$source" -o "$dir/" ./cmd/sluice ./examples/notes "$here"

cp -r "$source/typescript/apps/notes/src" "$here/worker.js" "$here/workerd.capnp" "$dir/app"
(
	cd "$dir/app"
	echo '{}' >package.json
	../sluice init --library >/dev/null
	npm install --silent --install-links ./third_party/sluice.tgz "hono@$(node -p "require('$source/typescript/package-lock.json').packages['node_modules/hono'].version")"
	if [[ $kind == workerd ]]; then
		npm install --silent workerd@1.20270101.1
		"$source/typescript/node_modules/.bin/esbuild" worker.js --bundle --format=esm --external:cloudflare:workers --outfile=bundle.js --log-level=error
	fi
)
serve() { env -C "$dir/app" taskset -c "$cores" "$@" >"$dir/log" 2>&1 & }
if [[ $kind == workerd ]]; then
	serve node_modules/@cloudflare/workerd-linux-64/bin/workerd serve workerd.capnp --socket-addr "http=$addr"
	curl -s -o /dev/null --retry 20 --retry-connrefused --retry-delay 1 "$addr/a/notes"
else
	serve ../sluice up --hosts 1 --listen "$addr"
	export SLUICE_CONTEXT=$dir/app/.sluice/context.json
	for _ in {1..100}; do "$dir/sluice" apply -f - <<<'{name: notes, nodes: 1}' &>/dev/null && break || sleep 0.2; done
	[[ $kind == go ]] && app=$dir/notes || app=$dir/app
	"$dir/sluice" deploy notes "$app" --wait &>/dev/null
fi
echo "$kind cores=$cores rate=$rate $("$dir/versus" -addr "$addr" -dir "$dir" -rate "$rate")"
