# shellcheck shell=bash
# Source this file from the repository's root, once `.ci/run` has installed Debian's packages. It builds the Java client
# with every warning as an error, runs its unit tests, and installs it in a Maven repository outside the checkout. There
# it builds the example against that jar. $JAVA_PROGRAMS then has the example, its libraries and the test programs.

java_project=${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/java/$(pwd | cksum | cut -d ' ' -f 1)
export JAVA_PROGRAMS=$java_project/example/target

(
  sources=$(git ls-files -z --cached --others --exclude-standard .ci/java.sh {clients,examples}/java proto/driftproof/v1 \
    clients/conformance/testdata '*.java' | xargs -0 cksum | cksum)
  [ "$sources" = "$(cat "$java_project/built" 2>/dev/null)" ] && [ -d clients/java/target/test-classes ] && exit
  maven=(mvn --offline --quiet --batch-mode "-Dmaven.repo.local=$java_project/repository" -Dmaven.compiler.failOnWarning)
  rm -rf "$java_project" clients/java/target &&
    mkdir -p "$java_project/example" &&
    cp -r examples/java/{pom.xml,.mvn,src} "$java_project/example" &&
    (cd clients/java && "${maven[@]}" install org.apache.maven.plugins:maven-dependency-plugin:3.5.0:copy-dependencies \
      "-DoutputDirectory=$JAVA_PROGRAMS/test-lib") &&
    grep -q META-INF/LICENSE clients/java/target/driftproof-*.jar &&
    (cd "$java_project/example" && "${maven[@]}" package) &&
    cp -r clients/java/target/test-classes "$JAVA_PROGRAMS" &&
    javac -Xlint:all,-path -Werror -cp "$JAVA_PROGRAMS/lib/*" -d "$JAVA_PROGRAMS/test-classes" audit/*.java bench/languages/*.java &&
    echo "$sources" >"$java_project/built"
)
