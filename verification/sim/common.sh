# Shared by the scripts in this directory: builds the simulator, and says how to start it.
# shellcheck shell=bash source=bin/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../bin/common.sh"
require_java
require_maven
cd "$FENCELINE_HOME" || exit
mvn -q -B -pl verification/sim -am package -DskipTests >&2 || fail "the simulator does not build"
SIM_CLASSPATH=verification/sim/target/classes:$(<verification/sim/target/classpath)

simulate() {
  "$JAVA_HOME/bin/java" "${SIM_ASSERTIONS:--ea}" -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -Dslf4j.internal.verbosity=ERROR \
    -cp "$SIM_CLASSPATH" io.fenceline.sim.Simulator "$@"
}
