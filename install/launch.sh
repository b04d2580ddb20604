# shellcheck shell=bash
# What the launchers of a checkout and of an installed release share.
# JavaCommand has the same options, and says why.
java_options=(--enable-native-access=ALL-UNNAMED --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -Djdk.util.jar.version=21)

fail() {
  echo "kestrel: $*" >&2
  exit 1
}

find_jdk() {
  local home on_path=''
  if command -v javac >/dev/null; then
    on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
  fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/* "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -x $home/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "JDK 25 was not found; install it, or set JAVA_HOME to it"
}

# record_cache LIB CACHE. The JDK's ahead-of-time cache only speeds up starts, so a failure to record it is no error.
# CACHE.light is for matching processes that start in crowds.
record_cache() {
  # KESTREL_NO_CACHE saves a build the time of this rehearsal, which was not measured. It is off since the cache speeds
  # up every start: from kill -9 to live takes 0.4 to 0.6 s with it (journal/runtime.md). Set it for a build that runs
  # once, or where nothing may listen on loopback.
  [[ -z ${KESTREL_NO_CACHE:-} ]] || return 0
  rehearse "$1" "$2.light" light &
  rehearse "$1" "$2" usual
  wait $!
}

# rehearse LIB CACHE KIND. The usual cache is recorded by the rehearsal's own JVM, and the light one by a JVM that it starts.
rehearse() {
  local lib=$1 cache=$2 scratch
  scratch=$(mktemp -d "$cache.XXXXXX") || return 0
  local option=-XX:AOTCacheOutput=$scratch/cache arguments=("$scratch/rehearsal")
  if [[ $3 == light ]]; then option=-XX:TieredStopAtLevel=1 arguments+=("$scratch/cache"); fi
  if "$JAVA_HOME/bin/java" -XX:+UseSerialGC -Xmx1g "$option" "${java_options[@]}" \
    -cp "$lib/*" kestrel.cli.Rehearsal "${arguments[@]}" >"$cache.log" 2>&1 </dev/null; then
    mv "$scratch/cache" "$cache" 2>>"$cache.log" || true
  fi
  rm -rf "$scratch"
}

# A node runs with the JVM options that its cluster folder holds for it.
choose_jvm_options() {
  jvm_options=(-XX:+UseParallelGC -XX:MaxRAMPercentage=60 -XX:-UsePerfData)
  # An audit holds the state of all services, which can be more. A larger heap cannot use the start-up cache.
  [[ ${1:-} == audit ]] || jvm_options+=(-XX:ErgoHeapSizeLimit=24g)
  [[ ${1:-} == node ]] || return 0
  shift
  local dir='' name=''
  while (($#)); do
    case $1 in
      --dir) dir=${2:-} && (($# > 1)) && shift ;;
      --dir=*) dir=${1#--dir=} ;;
      -*) ;;
      *) name=$1 ;;
    esac
    shift
  done
  if [[ -f $dir/jvm/$name.options ]]; then jvm_options=("@$dir/jvm/$name.options"); fi
}

# launch LIB CACHE ARGUMENT...
launch() {
  local lib=$1 cache=$2
  shift 2
  choose_jvm_options "$@"
  # With no locale, or one that is not installed, the JVM would read arguments and file names as ASCII.
  case $OSTYPE:${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in
    linux*:C | linux*:POSIX | linux*:*.[Uu][Tt][Ff]*) export LC_ALL=C.UTF-8 ;;
  esac
  if [[ ${1:-} == bench || ${1:-} == generate || ${1:-} == chaos ]]; then
    # A pause in the load generator would count as the cluster's latency. This collector cannot use the cache.
    jvm_options[0]=-XX:+UseZGC
    # So would its return to the interpreter, when the measuring or a crash first takes a branch that the compiler had dropped.
    jvm_options+=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0)
    # On a virtual machine, growing the heap holds up every thread for a tenth of a second.
    if [[ $1 == generate ]]; then jvm_options+=(-Xms2g -XX:+AlwaysPreTouch); fi
    if [[ -n ${KSERIAL:-} ]]; then jvm_options+=(-Xms4g -XX:+AlwaysPreTouch); fi
  elif [[ ${jvm_options[0]} == @* && -f $cache.light ]] && grep -qx -e -Dkestrel.light=true "${jvm_options[0]#@}"; then
    jvm_options+=(-XX:AOTCache="$cache.light")
  elif [[ -f $cache && ${1:-} != audit ]]; then
    jvm_options+=(-XX:AOTCache="$cache")
  fi
  case ${1:-} in
    # These end before the optimising compiler could repay its work.
    history | statement | operations | key | asset | pair | account | reverse) jvm_options+=(-XX:TieredStopAtLevel=1) ;;
    # These fill gigabytes, which small pages make slow to touch and to search.
    audit | deposit | withdraw | check-answers) jvm_options+=(-XX:+UseTransparentHugePages) ;;
  esac
  if [[ -f $cache ]]; then jvm_options+=(-Dkestrel.cache="$cache"); fi
  # Empty by default, since the options above and in jvm/ are the ones that were measured (journal/runtime.md). Set it
  # for what only the host knows, such as a heap size, or to profile. It has no measured gain.
  read -r -a extra_options <<<"${KESTREL_JAVA_OPTIONS:-}"
  # The JVM's own warnings would otherwise land among the results, on standard output.
  exec "$JAVA_HOME/bin/java" -Xlog:disable -Xlog:all=warning:stderr "${jvm_options[@]}" \
    ${extra_options[@]+"${extra_options[@]}"} "${java_options[@]}" -cp "$lib/*" kestrel.cli.Main "$@"
}
