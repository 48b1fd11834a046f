# Shared by the scripts in this directory: where the tree is, and which Java to run.
# shellcheck shell=bash

FENCELINE_HOME=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
readonly NEEDED_JAVA=25

fail() {
  echo "fenceline: $*" >&2
  exit 2
}

# Reads the JDK's release file, which is far quicker than starting it.
is_new_enough() {
  local release
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  release=$(<"$1/release")
  [[ $release =~ JAVA_VERSION=\"(([0-9]+)[0-9.]*) ]] && ((BASH_REMATCH[2] >= NEEDED_JAVA)) || return 1
  JAVA_RELEASE=${BASH_REMATCH[1]}
}

# Sets JAVA_HOME and JAVA_RELEASE from the first JDK that is new enough, or returns 1.
find_java() {
  local candidate on_path
  on_path=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_new_enough "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  return 1
}

require_java() {
  find_java || fail "needs JDK $NEEDED_JAVA or newer, and found none in JAVA_HOME, on PATH or in /usr/lib/jvm.
Install one, for example with 'apt-get install openjdk-$NEEDED_JAVA-jdk' or from https://adoptium.net,
and set JAVA_HOME if it is somewhere else."
}

require_maven() {
  command -v mvn >/dev/null ||
    fail "needs Maven 3.8 or newer to build. Install it, for example with 'apt-get install maven'."
}

# One hash of everything that goes into the jars, committed or not.
source_fingerprint() {
  (
    cd "$FENCELINE_HOME" || exit
    git ls-files -z --cached --others --exclude-standard -- '*pom.xml' '*/src/main/*' 'bin/*.options' |
      sort -zu | xargs -0 sha1sum 2>/dev/null | sha1sum
  )
}

is_checkout() {
  [[ -e $FENCELINE_HOME/.git ]] && git -C "$FENCELINE_HOME" rev-parse HEAD >/dev/null 2>&1
}

# Notes which sources the jars in a directory of build/ came from.
record_build() {
  if is_checkout; then
    source_fingerprint >"$FENCELINE_HOME/build/$1/.sources"
  fi
}
