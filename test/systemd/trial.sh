#!/usr/bin/env bash
# Boots Debian 13 in an emulated machine, where guest.sh installs a release archive of the
# checkout and runs a cluster under systemd. It changes nothing outside DIRECTORY, where
# it keeps the base image for the next run.
#
#   sudo test/systemd/trial.sh DIRECTORY [amd64|arm64]
#
# It needs Go, and Debian's debootstrap, e2fsprogs, and qemu-system-x86 or qemu-system-arm.
set -euo pipefail

arch=${2:-amd64}
dir=$(realpath -m "${1:?name a directory}/$arch")
mkdir -p "$dir/debs"
cd "$(dirname "$0")/../.."

case $arch in
amd64) machine=(qemu-system-x86_64 -machine q35 -cpu max) console=ttyS0 ;;
arm64) machine=(qemu-system-aarch64 -machine virt -cpu neoverse-n1) console=ttyAMA0 ;;
*) echo "$arch is not amd64 or arm64" >&2 && exit 2 ;;
esac

# boot IMAGE ARGUMENTS returns when the machine powers off. It has no network.
boot() {
	timeout --foreground 1h "${machine[@]}" -accel tcg -smp 4 -m 4G -nic none -display none -serial stdio </dev/null \
		-drive "file=$1,format=raw,if=none,id=disk" -device nvme,drive=disk,serial=disk \
		-kernel "$dir"/kernel/boot/vmlinuz-* -append "root=/dev/nvme0n1 rw rootwait quiet console=$console $2"
}

bootstrap() { debootstrap --arch="$arch" --variant=minbase --cache-dir="$dir/debs" "$@"; }

make_base() {
	local root=$dir/root foreign=
	[[ $arch == $(dpkg --print-architecture) ]] || foreign=--foreign
	rm -rf "$root"
	# This kernel needs no module to find its disk.
	bootstrap --download-only --include="linux-image-cloud-$arch" trixie "$root"
	dpkg-deb -x "$dir"/debs/linux-image-[0-9]*.deb "$dir/kernel"
	rm -rf "$root"
	bootstrap $foreign --include=systemd-sysv,dbus,sudo,curl,jq,openssl,procps trixie "$root"
	mke2fs -q -F -t ext4 -d "$root" "$dir/new.img" 3G
	rm -rf "$root"
	if [[ $foreign ]]; then
		boot "$dir/new.img" 'init=/bin/sh -- -c "/debootstrap/debootstrap --second-stage; sync; exec /usr/sbin/poweroff -ff"'
		e2fsck -p "$dir/new.img" # Its journal would otherwise undo what debugfs writes.
	fi
	mv "$dir/new.img" "$dir/base.img"
}

[[ -f $dir/base.img ]] || make_base

rm -rf "$dir/trial"
deploy/release.sh "$dir/trial" "linux/$arch"
export CGO_ENABLED=0 GOARCH=$arch
for version in v1 v2; do
	go build -ldflags "-s -w -X main.version=$version" -o "$dir/trial/notes-$version" ./examples/notes
done
go test -c -o "$dir/trial/sandbox.test" ./internal/supervisor/sandbox
cp test/systemd/guest.sh "$dir/trial"
sed "s/linux-amd64/linux-$arch/" docs/operations.md >"$dir/trial/operations.md"
tar -cf "$dir/trial.tar" -C "$dir" trial
cp --sparse=always "$dir/base.img" "$dir/trial.img"
debugfs -w -R "write \"$dir/trial.tar\" /srv/trial.tar" "$dir/trial.img"

guest='cd /srv; test -d trial || tar -xf trial.tar; trial/guest.sh >/dev/console 2>&1'
boot "$dir/trial.img" "systemd.hostname=host1 systemd.mask=systemd-modules-load.service systemd.getty_auto=no \
	systemd.unit=multi-user.target systemd.wants=kernel-command-line.service \
	systemd.run=\"/bin/sh -c '$guest'\" systemd.run_success_action=poweroff systemd.run_failure_action=poweroff" | tee "$dir/console.log"
grep -q '^The trial passed' "$dir/console.log"
