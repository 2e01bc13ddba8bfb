# Bash completion for floe. The commands and options come from `floe --help`, so they match the installed version.

_floe() {
  local current=${COMP_WORDS[COMP_CWORD]} commands command='' word candidates
  commands=$("$1" --help | awk '/^Subcommands:/ { is_listed = 1 } is_listed && /^  [a-z]/ { print $1 }')
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $word == -- ]] && return
    [[ -z $command && $'\n'$commands$'\n' == *$'\n'"$word"$'\n'* ]] && command=$word
  done
  if [[ $current == -* ]]; then
    candidates=$("$1" ${command:+"$command"} --help | grep -oP '^  (-\w,)?\K--[a-z-]+')
  elif [[ -z $command && $3 != --cluster ]]; then
    candidates=$commands
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _floe floe
