# Sets package_directory, root and tools_directory for the scripts of this directory.
package_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
root=${package_directory%/clients/node}
tools_directory=$root/.build/tools/node
export PATH=$package_directory/node_modules/.bin:$tools_directory/runtime/bin:$PATH

has_tools() {
  [[ -d $package_directory/node_modules ]] && cmp --silent "$package_directory/package-lock.json" "$tools_directory/package-lock.json"
}

require_tools() {
  if ! has_tools; then
    echo "the Node tools are not installed; run clients/node/install-tools" >&2
    exit 69
  fi
}

# Compiles src into dist, unless that is current. Several adapters may start at the same time.
build_package() (
  cd "$package_directory"
  exec 9>"$tools_directory/build.lock"
  flock 9
  if [[ ! -f dist/index.js || ! -f $tools_directory/built || -n $(find src tsconfig.json -newer "$tools_directory/built") ]]; then
    rm -rf dist "$tools_directory/built"
    tsc >&2
    touch "$tools_directory/built"
  fi
)
