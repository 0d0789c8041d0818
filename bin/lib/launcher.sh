# Builds a module when its sources have changed, and starts a JVM on it. Expects $root, the checkout.
#
#   .build/sources/        a copy of the sources in which Maven runs. The checkout's target/ directories
#                          stay untouched: classes compiled without analysis must not satisfy bin/test.
#   .build/HASH/MODULE/    the jars of a module and its dependencies. Never modified once published.
#   .build/HASH/lock       share-locked by every JVM that runs from HASH, which prevents its removal.
#
# HASH covers file contents, not timestamps, so a copied checkout stays up to date.

source "$root/bin/lib/jdk.sh"

# A release archive has no sources, and its one build is in lib/.
if [[ -d $root/lib/cli ]]; then readonly build_root=$root/lib; else readonly build_root=$root/.build; fi

# Prints "SHA1  PATH" for each build input below the directory $1, in comm's order.
list_inputs() (
  cd "$1"
  shopt -s nullglob
  find pom.xml mvnw .mvn bin/viewstamp bin/lib {.,./testing}/*/pom.xml {.,./testing}/*/src/main -type f -exec sha1sum {} + 2>/dev/null | LC_ALL=C sort
  exit 0
)

# Copies only changed files, so that Maven compiles incrementally.
update_source_copy() {
  local source_copy=$build_root/sources old_inputs path
  mkdir -p "$source_copy"
  old_inputs=$(list_inputs "$source_copy" || true)
  LC_ALL=C comm -23 <(echo "$old_inputs") <(echo "$inputs") | cut -c43- | while IFS= read -r path; do
    [[ -n $path ]] || continue
    rm -f "$source_copy/$path"
    # Maven keeps the jars of an earlier version.
    [[ $path != ./*/pom.xml ]] || rm -rf "$source_copy/${path%/pom.xml}/target"
    # Maven keeps the output of a deleted resource, schema or message.
    [[ (-e $root/$path && $path != *.proto) || $path != ./*/src/* ]] || rm -rf "$source_copy/${path%%/src/*}/target"
  done
  LC_ALL=C comm -13 <(echo "$old_inputs") <(echo "$inputs") | cut -c43- |
    (cd "$root" && xargs -r -d '\n' cp --parents -t "$source_copy")
}

publish_module() {
  local module=$1 staging=$build_directory/$1.tmp target=$build_root/sources/$1/target index=100 jar dependencies
  [[ ! -d $build_directory/$module ]] || return 0
  [[ ! -d $root/testing/$module ]] || target=$build_root/sources/testing/$module/target
  IFS=: read -r -a dependencies <"$target/runtime-classpath" || true
  rm -rf "$staging"
  mkdir -p "$staging"
  # The numeric prefix preserves Maven's class path order.
  for jar in "$target"/viewstamp-"$module"-*.jar "${dependencies[@]}"; do
    cp "$jar" "$staging/$((index++))-${jar##*/}"
  done
  [[ ! -e $target/dependency-reduced-pom.xml ]] || cp "$target/dependency-reduced-pom.xml" "$staging/pom.xml"
  cp "$build_root"/sources/cli/src/main/resources/jvm/*.options "$build_directory/"
  mv "$staging" "$build_directory/$module"
}

remove_unused_builds() {
  local lock
  for lock in "$build_root"/*/lock; do
    [[ $lock == "$build_directory/lock" ]] || flock --nonblock --exclusive "$lock" rm -rf "${lock%/lock}" || true
  done
}

is_built() {
  local module
  for module; do
    [[ -d $build_directory/$module ]] || return 1
  done
}

# Holds a shared lock on descriptor 8, which the JVM inherits.
lock_build_directory() {
  [[ -e $build_directory/lock ]] || return 1
  exec 8<"$build_directory/lock"
  flock --shared 8
}

# Holds the exclusive build lock on descriptor 9.
lock_build_root() {
  mkdir -p "$build_root"
  exec 9>"$build_root/build.lock"
  flock --exclusive 9
}

build_modules() {
  local module IFS=,
  is_built "$@" && return 0
  echo "viewstamp: building $*"
  update_source_copy
  if ! (cd "$build_root/sources" &&
    MAVEN_OPTS="-XX:TieredStopAtLevel=1 --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" \
      sh ./mvnw --batch-mode --quiet -Pquick --projects "${*/#/:viewstamp-}" --also-make package dependency:build-classpath \
      -DincludeScope=runtime '-Dmdep.outputFile=${project.build.directory}/runtime-classpath' 8<&- 9>&-); then
    echo "viewstamp: the build failed"
    exit 2
  fi
  mkdir -p "$build_directory"
  touch "$build_directory/lock"
  unset IFS
  for module; do
    publish_module "$module"
  done
  remove_unused_builds
}

# Sets build_directory to a current build of the modules in the arguments, and waited_for_build if there was none.
require_modules() {
  local hash
  waited_for_build=
  require_jdk
  if [[ $build_root == "$root/lib" ]]; then
    build_directory=$build_root
    is_built "$@" && return 0
    echo "viewstamp: this command needs a source checkout" >&2
    exit 2
  fi
  inputs=$(list_inputs "$root")
  hash=$(sha1sum <<<"$inputs")
  build_directory=$build_root/${hash:0:12}
  lock_build_directory && is_built "$@" && return 0

  waited_for_build=1
  lock_build_root
  build_modules "$@" >&2 </dev/null
  lock_build_directory
  exec 9>&-
}

# Sets class_path to the jars of the module $1.
load_class_path() {
  local jars=("$build_directory/$1"/*.jar) IFS=:
  class_path="${jars[*]}"
}

# create_class_archive DIRECTORY
create_class_archive() {
  load_class_path cli
  local java=(timeout 120 "$JAVA_HOME/bin/java" "@$build_directory/common.options" -cp "$class_path")
  # A line with "@" links its classes, which excludes class files as old as picocli's from the archive.
  # Only G1 writes heap objects into an archive; the other collectors can load them.
  "${java[@]}" "@$build_directory/client.options" "-XX:DumpLoadedClassList=$1/classes" \
    io.viewstamp.cli.StartupTraining "$1" &&
    sed --in-place '/^@.*picocli/d' "$1/classes" &&
    "${java[@]}" -XX:+UseG1GC -Xmx1g -Xshare:dump "-XX:SharedClassListFile=$1/classes" "-XX:SharedArchiveFile=$1/archive" &&
    mv "$1/archive" "$class_archive"
}

# Sets class_archive to the path of the class data archive of client commands and nodes, which may not exist.
locate_class_archive() {
  local jars=("$build_directory/cli"/*.jar)
  # The JVM accepts an archive only with the same JDK and the same timestamps of the jars.
  class_archive=$build_directory/classes$(stat --printf=-%Y "${jars[0]}" "$JAVA_HOME/lib/modules").jsa
}

# Like locate_class_archive, and creates the archive. The file is empty if the training run failed,
# because commands work without it.
require_class_archive() {
  local training=$build_directory/training
  locate_class_archive
  [[ ! -e $class_archive && -w $build_directory ]] || return 0

  lock_build_root
  if [[ ! -e $class_archive ]]; then
    echo "viewstamp: building the class data archive" >&2
    rm -rf "$training"
    mkdir "$training"
    if ! create_class_archive "$training" >"$build_directory/training.log" 2>&1 </dev/null 9>&-; then
      echo "viewstamp: commands will start more slowly; see $build_directory/training.log" >&2
      touch "$class_archive"
    fi
    rm -rf "$training"
  fi
  exec 9>&-
}

# Sets restored_variables to the arguments of env(1) that undo this script's changes to the caller's variables,
# which a COMMAND inherits. /proc has the environment with which the script was started.
list_restored_variables() {
  local _entry _name
  restored_variables=(-u JAVA_HOME)
  while IFS= read -r -d '' _entry; do
    _name=${_entry%%=*}
    [[ $_name =~ ^[A-Za-z][A-Za-z0-9_]*$ ]] || continue
    [[ $_name != JAVA_HOME && -v $_name && ${!_name-} == "${_entry#*=}" ]] || restored_variables+=("$_entry")
  done </proc/$$/environ
}

# exec_java PROFILE MODULE [JVM_OPTION...] MAIN_CLASS [ARGUMENT...]
# PROFILE names a file of JVM options. Options in VIEWSTAMP_JAVA_OPTIONS override them.
exec_java() {
  local profile=$1 user_options
  load_class_path "$2"
  shift 2
  # The locale determines how the JVM decodes arguments and file names, and the language of system errors.
  # ProcessLocale restores the caller's for a COMMAND.
  local locale_options=("-Dviewstamp.caller.LC_ALL=${LC_ALL:-}" "-Dviewstamp.caller.LANGUAGE=${LANGUAGE:-}")
  read -r -a user_options <<<"${VIEWSTAMP_JAVA_OPTIONS:-}"
  list_restored_variables
  unset LANGUAGE
  exec env "${restored_variables[@]}" LC_ALL=C.UTF-8 \
    "$JAVA_HOME/bin/java" "@$build_directory/common.options" "@$build_directory/$profile.options" \
    "${locale_options[@]}" "${user_options[@]}" -cp "$class_path" "$@"
}

# exec_cli PROFILE [ARGUMENT...]
exec_cli() {
  local archive_options=()
  [[ ! -s $class_archive ]] || archive_options=("-XX:SharedArchiveFile=$class_archive")
  exec_java "$1" cli "${archive_options[@]}" io.viewstamp.cli.Main "${@:2}"
}

# exec_harness PROFILE MODULE MAIN_CLASS [ARGUMENT...] runs a program that starts nodes.
exec_harness() {
  local profile=$1 module=$2
  shift 2
  require_modules cli "$module"
  require_class_archive
  load_class_path cli
  exec_java "$profile" "$module" "-Dviewstamp.node.classpath=$class_path" "-Dviewstamp.node.archive=$class_archive" "$@"
}
