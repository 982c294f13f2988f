#!/usr/bin/env bash
# Runs at each boot of the machine that trial.sh makes, and nowhere else: it alters the system.
# It follows docs/operations.md as an operator would, with a client writing all the while.
set -Eeuo pipefail
cd /srv/trial
exec > >(cat) 2>&1 # Plain lines, and no pager.
trap 'echo "FAILED at line $LINENO: $BASH_COMMAND"; journalctl --no-pager -n 80 -u "sluice@*"' ERR

export SLUICE_CONTEXT=$PWD/prod/context.json
units=(sluice@store sluice@controller sluice@gateway sluice@supervisor)

step() { echo "== $SECONDS s: $*"; }

# documented TEXT runs the block of commands in the docs that has TEXT.
documented() {
	local block
	block=$(awk -v text="$1" 'BEGIN { RS = "```" } /^sh\n/ && index($0, text) { print substr($0, 4) }' /srv/trial/operations.md)
	[[ $block ]]
	bash -euxo pipefail -c "$block"
}

await() {
	local deadline=$((SECONDS + 120))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || { echo "never true: $*" && return 1; }
		sleep 0.5
	done
}

# ask FLEET PATH [ARGUMENTS] calls the gateway as a client that checks its certificate.
ask() {
	local host=$1.cells.example.com
	[[ $1 != *.* ]] || host=$1.previews.example.net
	curl -fsS --max-time 60 --cacert cert.pem --resolve "$host:443:127.0.0.1" "https://$host$2" "${@:3}"
}

show() { systemctl show --value -p "$2" "sluice@$1"; }
is() { [[ $(show "$1" "$2") == "$3" ]]; }
listed() { sluice ps --json | jq -e --argjson pid "$(show "$1" MainPID)" 'any(.pid == $pid)'; }
ready() { sluice status notes --json | jq -e '.phase == "Ready" and .nodes == 2'; }
nodes() { sluice ps --json | jq -c 'map(select(.fleet == "notes") | .pid) | sort'; }
has_nodes() { [[ $(nodes) == "$1" ]]; }

# The client notes each outcome on the disk, so that it can be checked after a loss of power.
write_for_ever() {
	local text seq
	while text=$SRANDOM; do
		if seq=$(ask notes "/cell-$((text % 8))/notes" -d "$text" 2>>client.log | jq -e .seq); then
			echo "$((text % 8)) $seq $text" >>acknowledged
		else
			echo "$text" >>failed
		fi
		sync acknowledged
	done
}
has_written() { (($(wc -l <acknowledged) >= $1)); }
await_writes() { await has_written $(($(wc -l <acknowledged) + 10)); }

check_nothing_lost() {
	local cell
	sort acknowledged >wanted
	for cell in {0..7}; do
		ask notes "/cell-$cell/notes?limit=1000" | jq -r ".notes[] | \"$cell \(.seq) \(.text)\""
	done | sort | comm -23 wanted - >lost
	step "$(wc -l <wanted) writes acknowledged, $(wc -l <lost) lost"
	[[ -s wanted && ! -s lost ]]
}

install_cluster() {
	step "install on $(uname -rm), $(systemctl --version | head -1)"
	echo '127.0.0.1 host1 store1 ctl1 ctl2 gw1' >>/etc/hosts
	documented 'sha256sum --check'
	sluice version
	documented '--store store1:7400'
	openssl req -quiet -x509 -newkey rsa:2048 -noenc -keyout key.pem -out cert.pem -subj /CN=cells \
		-addext 'subjectAltName=DNS:*.cells.example.com,DNS:*.notes.previews.example.net'
	cp -r prod cert.pem key.pem sluice-*/
	(cd sluice-*/ && documented useradd && documented 'gateway.env')
	systemctl enable --now sluice@store sluice@controller
	for role in store controller gateway supervisor; do await listed $role; done

	step deploy
	echo '{name: notes, nodes: {min: 2, max: 2}, limits: {memory: 256MiB}, rollout: {watch: 0s}}' >fleet.yaml
	sluice apply -f fleet.yaml
	sluice deploy notes ./notes-v1 --wait
	sluice ps
	[[ $(ps -o user= -p "$(sluice ps --json | jq -r 'map(.pid) | join(",")')" | sort -u) == sluice ]]
	curl -sS --insecure --pinnedpubkey "sha256//$(jq -r .credentials.pin prod/context.json)" -o /dev/null -w '%{http_code}' https://ctl1:7402/ | grep -x 401
}

try_preview() {
	step preview
	curl -fsS host1:7414/metrics | grep -x 'sluice_host_can_confine 1'
	sluice preview create notes trial ./notes-v2 --wait
	ask trial.notes /cell-0/notes -d preview | jq -ec '. == {seq: 1}'
	grep -E '^Seccomp:\s2$' "/proc/$(sluice ps --json | jq '.[] | select(.fleet == "trial.notes") | .pid')/status"
	(cd /tmp && /srv/trial/sandbox.test -test.v | grep -E '^(--- |PASS|FAIL)')
}

try_restarts() {
	local before role signal pid
	step "restart, stop and start the supervisor"
	await_writes
	ask trial.notes /cell-0/notes -d awake
	before=$(nodes)
	systemctl restart sluice@supervisor
	await listed supervisor
	systemctl stop sluice@supervisor
	await_writes
	sleep 10 # Several times what a lease lasts.
	systemctl start sluice@supervisor
	await listed supervisor
	await has_nodes "$before"
	ask trial.notes /cell-0/notes -d again

	step "upgrade, and roll out over the nodes that an earlier supervisor started"
	documented 'sha256sum --check'
	for role in store supervisor controller; do
		systemctl restart sluice@$role
		await listed $role
		await_writes
	done
	sluice deploy notes ./notes-v2 --wait
	await_writes
	[[ ! -s failed ]] || { cat client.log && false; }

	# At SIGQUIT a Go program ends as it does at a panic.
	for signal in KILL QUIT; do
		for role in store controller gateway supervisor; do
			step "SIG$signal to the $role"
			pid=$(show $role MainPID)
			kill -$signal "$pid"
			await test ! -d "/proc/$pid"
			await listed $role
			await_writes
		done
	done

	step "end the host's nodes"
	pid=$(nodes | jq '.[0]')
	documented SIGUSR1
	await test ! -d "/proc/$pid"
	await_writes
	await ready
}

try_wrong_flags() {
	local flags
	for flags in --no-such-flag '--listen 7401' '--cluster /etc/hosts'; do
		step "a controller with $flags"
		echo "SLUICE_FLAGS=\"$flags\"" >/etc/sluice/controller.env
		systemctl restart sluice@controller || true # It may have failed already.
		await is controller ActiveState failed
		is controller ExecMainStatus 2
		is controller NRestarts 0
	done
	rm /etc/sluice/controller.env
	systemctl start sluice@controller
	await ready
}

check_boot() {
	step "after $1"
	systemctl is-active "${units[@]}" || await systemctl is-active "${units[@]}"
	await ready
	check_nothing_lost
	ask trial.notes /cell-0/notes | jq -e '.count == 3'
	write_for_ever &
	await_writes
}

echo >>boots
case $(wc -l <boots) in
1)
	install_cluster
	touch acknowledged
	write_for_ever &
	try_preview
	try_restarts
	try_wrong_flags
	check_nothing_lost
	systemctl reboot
	sleep infinity
	;;
2)
	check_boot "a reboot"
	sync boots
	echo b >/proc/sysrq-trigger # It restarts at once, and what was not synced is lost.
	;;
3)
	check_boot "a loss of power"
	echo "The trial passed."
	;;
esac
