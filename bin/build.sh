# Sourced by bin/steadytail in a checkout. A built tree needs neither Maven nor ~/.m2 to run.

fingerprint() {
  (cd "$root" && find pom.xml ./*/pom.xml ./*/src/main -type f | LC_ALL=C sort | xargs cat | cksum)
}

# Copying a tree shuffles its times, so sources that look newer are compared by content too.
is_stale() {
  local target=$root/$1/target jar part
  [[ -d $target/lib ]] || return 0
  for jar in "$target"/steadytail-*.jar "$target"/lib/steadytail-*.jar; do
    [[ -f $jar ]] || return 0
    part=${jar##*/steadytail-}
    part=$root/${part%%[-.]*}
    if [[ -n $(find "$part/src/main" "$part/pom.xml" -type f -newer "$jar") ]]; then
      [[ $(cat "$target/fingerprint" 2>/dev/null) != "$(fingerprint)" ]]
      return
    fi
  done
  return 1
}

build() {
  local module log
  if ! command -v mvn >/dev/null; then
    echo "steadytail: Maven (mvn) is needed to build this checkout, and was not found" >&2
    exit 1
  fi
  echo "steadytail: building $*" >&2
  # Maven would rewrite a jar in place, under the processes that are running from it.
  # It would also leave the jar of a library that is no longer used.
  for module in "$@"; do
    rm -f "$root/$module"/target/{steadytail-,lib/}*.jar
  done
  if ! log=$(cd "$root" && IFS=, && mvn -B -q -T1C -Dquick -DskipTests -pl "$*" -am package 2>&1 </dev/null); then
    echo "$log" >&2
    exit 1
  fi
  for module in "$@"; do
    fingerprint >"$root/$module/target/fingerprint"
  done
}

build_if_stale() {
  if is_stale "$1"; then build "$1"; fi
  # The tools start nodes, which must not all begin to build at once.
  if [[ $1 != cli ]] && is_stale cli; then build cli; fi
}

build_all() {
  build cli bench sim faults
}
