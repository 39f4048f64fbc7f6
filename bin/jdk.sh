# Sourced by the scripts beside it. Sets JAVA_HOME to a JDK 25 or newer, or exits.

is_jdk_25() {
  grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

find_jdk() {
  local on_path home
  on_path=$(command -v java) && on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "steadytail: JDK 25 is needed and was not found; install it, or set JAVA_HOME to it" >&2
  exit 1
}

# The Java client is tested on one. Prints its home, or fails.
find_jdk_21() {
  local home
  for home in "${JAVA21_HOME:-}" /usr/lib/jvm/* /opt/java/*/lib/jvm; do
    grep -qs '^JAVA_VERSION="21' "$home/release" && echo "$home" && return
  done
  return 1
}

find_jdk
