# shellcheck shell=bash disable=SC2154 # the launcher that sources this sets root, builds and version
# Builds a release: one archive that runs with only a JDK.

dist() {
  local out=$root/target
  case "$#:${1:-}" in
    0:) ;;
    2:--out) out=$2 ;;
    1:-h | 1:--help)
      echo "Usage: kestrel dist [--out FOLDER]"
      echo "Builds an archive with a launcher, systemd units, alert rules, the manual and the client's Maven artifacts."
      return
      ;;
    *) fail "usage: kestrel dist [--out FOLDER]" ;;
  esac
  mkdir -p "$out" || fail "cannot create $out"
  build_if_changed
  local name
  name=$(basename "$builds/$version"/lib/kestrel-cli-*.jar .jar)
  name=${name/-cli/}
  scratch=$(mktemp -d "$builds/dist.XXXXXX")
  trap 'rm -rf "$scratch"' EXIT
  gather "$scratch/$name"
  publish_client "$scratch/src" "$scratch/$name/maven"
  tar -czf "$scratch/archive" -C "$scratch" --sort=name --owner=0 --group=0 --mode=u=rwX,go=rX "$name"
  mv "$scratch/archive" "$out/$name.tar.gz"
  echo "$out/$name.tar.gz"
}

gather() {
  mkdir -p "$1/bin"
  cp -R "$builds/$version/lib" "$1/lib"
  cp "$root/install/kestrel" "$root/install/launch.sh" "$1/bin/"
  cp -R "$root"/{LICENSE,README.md,CHANGELOG.md,docs,journal,install/systemd,install/prometheus} "$1/"
  # The manual and the journal link to these pages.
  (cd "$root" && cp --parents -R {access,base,frame,hosting,services,verify,peers}/README.md verify/{known-issues,mutations} \
    {frame/{log,pipeline,replication},services/funds,verify/{bench,checker,model,simulator}}/README.md verify/bench/chaos.md "$1/")
  tar -cf - -C "$root" --exclude=target --exclude=node_modules --exclude=__pycache__ examples | tar -xf - -C "$1"
}

# Writes the client and the modules that it needs as a Maven repository, and leaves the user's own repository alone.
publish_client() {
  echo "kestrel: building the client's artifacts ..." >&2
  copy_sources "$1"
  if ! (cd "$1" && mvn -B -q -Dstyle.color=never -Dmaven.test.skip -Dmaven.install.skip -pl access/client -am \
    -DaltDeploymentRepository=release::file:published source:jar-no-fork javadoc:jar deploy) >"$1.log" 2>&1 </dev/null; then
    head -40 "$1.log" >&2
    fail "the client's artifacts could not be built"
  fi
  mv "$1/published" "$2"
}
