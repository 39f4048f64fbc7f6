# Sourced by the scripts beside it, from the root of the checkout. The files *.txt list the breaks:
#
#   R1 what the break does        the rule that it weakens, and a title
#   in client quorum/Write        the module and the class
#   by membership.ZonesTest#name  the test class that must notice, of sim, client.*, engine.* or replica.*, and the method to try first
#   missed why                    optional: that class is known not to notice, so a scenario is owed
#   - text                        the first occurrence of this
#   + text                        is replaced with this
#
# The method is optional. So is the whole "by" line, but CI then only compiles the break.

source bin/jdk.sh

# Calls the function for each break whose title matches, with title, file, by, missed, old and new set.
each_break() {
  local line title module class file by missed old new
  while IFS= read -r line; do
    case $line in
      [A-Z][1-9]*) title=$line by= missed= ;;
      "in "*)
        read -r _ module class <<<"$line"
        file=$module/src/main/java/io/steadytail/$module/$class.java
        ;;
      "by "*) by=${line:3} ;;
      "missed "*) missed=${line:7} ;;
      "- "*) old=${line:2} ;;
      "+" | "+ "*)
        new=${line:2}
        if [[ $title =~ $2 ]]; then "$1"; fi
        ;;
    esac
  done < <(cat sim/teeth/*.txt)
}

# Runs the command in the background, once fewer than $JOBS others do.
in_turn() {
  while (($(jobs -rp | wc -l) >= JOBS)); do wait -n || true; done
  "$@" </dev/null &
}

build() {
  scratch=$(mktemp -d)
  trap 'rm -rf "$scratch"' EXIT
  # bin/test has built it already, and its other stages are running from those jars.
  [[ -n ${ALREADY_BUILT:-} ]] || mvn -B -q -Dquick -DskipTests -pl sim -am package dependency:build-classpath \
    -Dmdep.outputFile=target/test.classpath >"$scratch/build" 2>&1 || { cat "$scratch/build"; exit 1; }
  classpath=sim/target/test-classes:client/target/test-classes:engine/target/test-classes:replica/target/test-classes:sim/target/classes:$(<sim/target/test.classpath)
}

applies() {
  [[ -f $file && $(<"$file") == *"$old"* ]] || { echo "STALE $title: $file no longer has that text"; return 1; }
}

# Leaves the patched class in the given folder, to go ahead of the real one. The checkout is not changed.
compile_into() {
  local text
  applies || return
  text=$(<"$file")
  printf '%s\n' "${text/"$old"/"$new"}" >"$1/${file##*/}"
  "$JAVA_HOME/bin/javac" -J-XX:+UseSerialGC -J-XX:TieredStopAtLevel=1 -proc:none -d "$1" -cp "$classpath" "$1/${file##*/}" ||
    { echo "STALE $title: it does not compile"; return 1; }
}
