#!/usr/bin/env bash
# Builds static Linux binaries, Debian packages and their checksums.
# Usage: scripts/package.sh [OUTPUT_DIRECTORY]    (default: dist)
# Environment: VERSION (default: from git), ARCHITECTURES (default: "amd64 arm64").
set -euo pipefail
umask 022

repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath -m "${1:-$repository/dist}")
cd "$repository"
if [[ -z ${VERSION:-} ]]; then
    VERSION=$(git describe --tags --exact-match --match 'v[0-9]*' 2>/dev/null) ||
        VERSION=$(git log -1 --format="0.0.$(git rev-list --count HEAD)+g%h")
fi
version=${VERSION#v}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

artifacts=()
for architecture in ${ARCHITECTURES:-amd64 arm64}; do
    binary=plenum_${version}_linux_$architecture
    package=plenum_${version}_$architecture.deb
    CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath \
        -ldflags "-s -w -X plenum/internal/node.version=$version" -o "$output_directory/$binary" ./cmd/plenum

    root=$staging_directory/$architecture
    install -D "$output_directory/$binary" "$root/usr/bin/plenum"
    install -D -m 0644 -t "$root/lib/systemd/system" deploy/*.service
    install -D -m 0644 -t "$root/usr/share/doc/plenum" docs/*.*
    install -D -m 0644 -t "$root/usr/share/plenum" deploy/alerts.yml deploy/keepalived.conf deploy/*.service
    # Links out of docs/ point to the installed file, or else name the file of the source tree.
    sed -i -E -e 's|\]\(\.\./deploy/|](../../plenum/|g' \
        -e 's|!?\[([^]]*)\]\(\.\./([^.][^)]*)\)|\1 (`\2` in the source tree)|g' "$root"/usr/share/doc/plenum/*.md
    install -D -t "$root/DEBIAN" deploy/debian/postinst deploy/debian/prerm
    install -d "$root/etc/plenum"
    cat >"$root/DEBIAN/control" <<CONTROL
Package: plenum
Version: $version
Architecture: $architecture
Maintainer: Plenum maintainers <root@localhost>
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: passwd
Section: net
Priority: optional
Description: replicated S3 object store
 Every node holds every object and accepts every request. Reads and writes go
 to a majority, and nodes repair each other without an operator.
CONTROL
    dpkg-deb --root-owner-group --build "$root" "$output_directory/$package" >/dev/null
    artifacts+=("$binary" "$package")
done
cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
