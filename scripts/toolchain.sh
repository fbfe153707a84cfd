# Sourced by ./shunt and ./check: finds the tools that they need, and installs those that Debian has.

is_jdk_25() {
  local release
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  IFS= read -r -d '' release <"$1/release" || true
  [[ $release == *'JAVA_VERSION="25'* ]]
}

# Sets JAVA_HOME. The default java is often an older one.
find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* "$HOME"/.sdkman/candidates/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk || { install_package openjdk-25-jdk-headless && find_jdk; } || {
    echo "Shunt needs a JDK 25. Install one, and set JAVA_HOME to it." >&2
    exit 1
  }
}

# require_command COMMAND PACKAGE
require_command() {
  command -v "$1" >/dev/null || install_package "$2" || {
    echo "Shunt needs $1. Install it, and run this again." >&2
    exit 1
  }
}

install_package() {
  command -v apt-get >/dev/null || return 1
  local as_root=()
  [[ $(id -u) == 0 ]] || as_root=(sudo)
  echo "Installing $1..." >&2
  "${as_root[@]}" apt-get update -qq >&2 &&
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$1" >&2
}
