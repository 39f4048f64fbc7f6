# Sourced by bin/test. A stage is a command whose output is shown in one piece, with its time.

stages=$PWD/target/stages
rm -rf "$stages"
mkdir -p "$stages"

minutes() { printf '%d:%02d' $(($1 / 60)) $(($1 % 60)); }

# Takes a name and a command. It fails only in `report`, so that one run shows every failure.
stage() {
  local name=$1 began=$SECONDS verdict=passed
  echo "== $(minutes "$began") $name starts. Its output is in target/stages/$name.log."
  "${@:2}" >"$stages/$name.log" 2>&1 </dev/null || verdict=FAILED
  {
    flock 9
    cat "$stages/$name.log"
    printf '%-18s %-7s from %5s to %5s, took %5s\n' "$name" "$verdict" \
      "$(minutes "$began")" "$(minutes "$SECONDS")" "$(minutes $((SECONDS - began)))" | tee -a "$stages/times"
  } 9>"$stages/lock"
}

running=()
beside() {
  "$@" &
  running+=($!)
}

# A bare `wait` would overlook stages that were killed before they could give a verdict.
await_stages() {
  local job
  for job in "${running[@]}"; do
    wait "$job" || echo "Some stages FAILED to finish." >>"$stages/times"
  done
  running=()
}

all_passed() { ! grep -q FAILED "$stages/times"; }

report() {
  echo "== The stages took $(minutes "$SECONDS") in all:"
  cat "$stages/times"
  all_passed && return
  echo "FAILED. The reports of the tests that failed:" >&2
  grep -lsE '<<< (FAILURE|ERROR)' ./*/target/*-reports/*.txt >&2 || true
  return 1
}
