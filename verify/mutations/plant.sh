# shellcheck shell=bash
# What the planted bugs and the made-up next release share. The caller defines fail.

# copy_checkout FROM TO copies all that the launcher needs for a build.
copy_checkout() {
  (cd "$1" && tar -cf - kestrel install pom.xml .mvn cli/pom.xml cli/src/main ./*/*/pom.xml ./*/*/src/main) | tar -xf - -C "$2"
}

# plant EDITS TREE replaces each "- " text, which must occur exactly once in the file named by "@ ", with the "+ " text after it.
# Several "- " lines in a row are one text.
plant() {
  local edits=$1 tree=$2 line file='' old='' text
  while IFS= read -r line; do
    case $line in
      '@ '*) file=$tree/${line:2} ;;
      '- '* | -) old+=${old:+$'\n'}${line:2} ;;
      '+'*)
        text=$(<"$file")
        [[ -n $old && $text == *"$old"* && ${text#*"$old"} != *"$old"* ]] ||
          fail "${edits##*/} no longer applies: ${file#"$tree"/} must hold this exactly once: $old"
        printf '%s\n' "${text%%"$old"*}${line:2}${text#*"$old"}" >"$file"
        old=''
        ;;
    esac
  done <"$edits"
  [[ -n $file && -z $old ]] || fail "${edits##*/} is incomplete"
}
