# Sourced by each check-mutations.sh, after it defines source_directories and run_seeds, which gets the
# mutated file, runs a simulation, and prints a line with "seed N" for a failure. Bugs are applied to a temporary copy.
# With the argument --dry-run, it only checks that the sources still have the text of each mutation.
cd "$(dirname "${BASH_SOURCE[0]}")/.."
if [[ ${1:-} == --dry-run ]]; then
  is_dry_run=true
  name_pattern=.
else
  is_dry_run=false
  name_pattern=${1:-.}
  copy_directory=$(mktemp -d)
  trap 'rm -rf "$copy_directory"' EXIT
  git ls-files -z --cached --others --exclude-standard | tar -c --null -T - | tar -x -C "$copy_directory"
  cd "$copy_directory"
fi
undetected_count=0

# check_mutation NAME CLASS ORIGINAL_TEXT MUTATED_TEXT
check_mutation() {
  [[ $1 =~ $name_pattern ]] || return 0
  local path source failure
  path=$(find "${source_directories[@]}" -name "$2.java")
  source=$(cat "$path" 2>/dev/null) || true
  if [[ $source != *"$3"* ]]; then
    echo "$1: NOT APPLIED, because $2.java does not contain: $3"
    undetected_count=$((undetected_count + 1))
    return 0
  fi
  if $is_dry_run; then
    return 0
  fi
  printf '%s\n' "${source/"$3"/"$4"}" >"$path"
  run_seeds "$path" >build.log 2>&1 || true
  if failure=$(grep -m 1 -oE 'seed [0-9]+( failed|:).*' build.log ||
    grep -m 1 -oE '\w+Test\.\w+.* <<< (FAILURE|ERROR)' build.log); then
    echo "$1: ${failure:0:150}"
  else
    echo "$1: NOT DETECTED $(grep -m 3 ERROR build.log)"
    undetected_count=$((undetected_count + 1))
  fi
  printf '%s\n' "$source" >"$path"
}
